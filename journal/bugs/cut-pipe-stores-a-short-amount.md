# A pipe that was cut inside its last number stored the shortened amount

**Found by** a model, as a lead.

**How it showed.** CSV that ended with `3,1` instead of `3,12` passed `winnow load`. The short row won its key, so loading again did not mend it.

**Cause.** A pipe ends in the same way whether its writer finished or died, and a last line needed no line end.

**Fix.** Uncompressed delimited text from a pipe must end with a line end, unless `--skip-footer` is given. At first `--all-rows` did as well, but the tester of the feed fixes (a model) noted that feeds give that for other doubts. JSON and compressed text show a cut by themselves.

**What the bytes cannot tell.** A cut between lines, which stores only right rows, and which `--expect-rows` finds. And a cut regular file: RFC 4180 lets its last line go without an end, and many editors write that.

**Cost.** A pipe from `printf`, or from `cat` of such a file, needs `--skip-footer 0`.

**Test.** `LakeFilesTest.aPipeThatEndsInsideALineIsInDoubt`.
