# `winnow load` refused an export of one column, and dropped a `bytea` row that spelled the header

**Found by** a developer of the file tools and the values tester (models).

| How it showed | Cause | Now |
|---|---|---|
| The export of a table whose only column is named `a;b` did not load. Nothing was stored. | The delimiter was guessed from the name or the values. | For a table of one column, a first line that is exactly its name, with or without quotes, is not split. |
| Among `bytea` values in plain text, a row that spelled the header was dropped. | Only text columns counted as able to hold the header's words. | It is refused if the first 30 lines have another plain `bytea` value. |

**Right as they are.**

- Among hexadecimal values a repeated header is still passed over. Joined exports look like that, and no export writes a row so.
- `Konto,2025` above `x,1` is a row of a table with a text and a number, if neither word names a column. It has just the form of `rent,2025` above `food,350`,
  a good file without a header. Refusing it would stop every such feed whose first amount happens to lie between 1900 and 2099. The rule is now in `docs/guide/files.md`.

**Cost.** Joined files with plain `bytea` values, and otherwise only text, need their repeated headers removed, as files of only text do.

**Tests.** `ExportReloadingTest.anExportOfOneColumnLoadsAgainWhateverDelimiterItsNameHolds`, and cases of `FileReadingTest`'s two lists of forms.
