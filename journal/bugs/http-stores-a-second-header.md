# HTTP stored a joined file's header as a row, and its rows crosswise

**Found by** the tester of the fixes to loading (a model).

**How it showed.** A POST of two CSV files in one body, whose second header had `seller` before `buyer`, stored that header, and the later trades with their sides exchanged. It took a table of only texts.

**Cause.** Only `winnow load` looked for further headers.

**Fix.** Where a stream's header names its columns and quotes are read as in files, a line with the same names is refused. PostgreSQL's own forms of COPY are as before.

**Test.** `HttpTest.refusesTheHeaderOfAJoinedFile`.

**Cost.** An upload that states its `quoting` now takes the same, slower path as one that does not.
