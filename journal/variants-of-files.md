# Files as people and programs save them

Six small samples (CSV, TSV, JSON Lines and a JSON array) were each written again in up to 74 ways: other line ends, quotes, encodings, titles and spellings of values.
All 325 variants went through `winnow load` and HTTP, into a table with a text key. No amount or time was stored with another value.

## Mended

HTTP refused `""` for a number or a date, which a program that quotes every value writes for NULL. It now reads that as a load does.

## Ambiguous, and so left as it is

| Variant | What happens | The other file with those bytes |
|---|---|---|
| An extra column | Refused, by name. A load takes `--skip-unknown-columns`. | A column that the sender renamed. Its values would be NULL for good. |
| No last line end, where the last value is a key that is shorter than another | A load refuses it, and names the remedy. | [A file that was cut](bugs/cut-key-counts-twice.md) |
| Every value in quotes, with an empty text | It is an empty text, where the original had NULL. | A writer whose text was empty. Such writers spell both alike, and `""` has been an empty text in every release. |
| Spaces around a text, also in a key | They are kept. | A text that has them. Trimming would give a resend of such a key another key than its winner has. |

The other refusals are of forms with two readings or none, such as `01/02/2026`, `n/a` for an amount, or a row of totals. Over HTTP they also include what only a load restates: titles, decimal commas and thousands separators.
