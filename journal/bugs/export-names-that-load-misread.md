# Exports with rare column names did not load as the same rows

**Found by** the tester of the tools' fixes (a model). 0.4.0 has all three.

| How it showed | Cause | Now |
|---|---|---|
| If every name after the first began with a space, values lost a leading space, blank ones became NULL, and a row with an empty key was dropped. | The header looked like that of a file with a space after each delimiter. | Export puts those names in quotes, and load takes a space in quotes as part of the name. |
| In a column of numbers named `2024`, the row `2024` was dropped. So was `2024,2025` under two such names. | A line equal to the header could be a row only if all columns were text. | It can be one whenever each name is a value of its column. It is loaded if its quotes differ from the header's, and otherwise refused. |
| An export with a column named `\N` was refused. | Only values were put in quotes. | The name is too. |

**Cost.** A TSV export of the first kind is refused without `--quoting csv`. An export of one column with the row `2024` is refused until
that row is put in quotes. Joined files whose repeated header could be a row, as `name,2024` could, are refused. Exports of the first kind
by 0.4.0 are still misread, since nothing tells them from padded files: put the names in quotes.

**Two readings.** If every name needs quotes, a row that equals the header is written just like it, and so is a second, joined export. The load is
refused until `--all-rows` says that it is a row (`ExportReloadingTest.anExportedRowThatEqualsAHeaderInQuotes…`).

**Tests.** `ExportReloadingTest.anExportLoadsAgainIfANameLooksLikePaddingOrNull`, `anExportedRowOfNumbersThatAreTheNamesLoadsAgain`,
and cases of `aFileWithTwoReadingsIsRefused`.
