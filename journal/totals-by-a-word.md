# Totals: a word in the key, and no sums over HTTP

## The problem

HTTP and `winnow load` shared one search for totals, which compared each line with the others. A tester (a model) and the list of known bugs showed three faults:

- It missed totals. Only a file's first subtotal could match the running sum, so 31 subtotals were stored if the first account had one trade.
- It refused ordinary work. Of 2,000 small batches with round lots, 25 got status 400, and so did each resend. The manual told feeds to turn it off, and `winnow promises` did.
- It kept about 2.5 KiB for each column of each request, in no pool. 200 feeds ended a node of `256m`.

No rule can catch every total and take every batch: `300, 500, 800` can be either.

## Options

| Option | Outcome |
|---|---|
| Sums since the last odd line, and a claim for their memory | Not built. It catches more subtotals, and gives chance more tries. |
| Only a word in the key, for loads too | Not built. A load would again store `TRL,3,,200.00`, which it has refused for several releases. A person can answer a load's doubt, and a feed cannot. |
| **A word in the key for both, and comparisons only in a load** | Chosen. None of 100,000 generated batches is refused (`OrdinaryBatchesTest`). |

The rule (`TotalWords`) applies where the key is one column of text. In a key of several, `TOTAL RETURN SWAP` is a product.

What failed on the way:

- `end` and `eof` in any case refused files of random three-letter keys. They now need a capital and the first place. `sum` must stand apart, since Base64 ids have `-sum_` by chance.
- Quotes around a key cannot mark it as a row, since some writers quote whatever has a space. Quotes around all values, or around `Total` alone, still do, so that exports load again.
- A tester (a model) stored `"Total, all desks",,"3,240.75"`, whose quotes were all needed. One value must now need none.
- An export looked for the words only in its first column, so one with its key elsewhere did not load again. It now asks for the table's key.
- The same tester counted a listed word in one of 140 million random Base64 ids. A key that changes often between digits and cases now has no words. A few such ids change too seldom, so the rate is lower, and not 0.

## What is no longer caught

Over HTTP, which now stores these as 0.7.0 did:

- A trailer under an unlisted word or code: `TRL,3,,200.00`, `NET`, `合計`, `99999999`, `B999`.
- An opening record, as `HDR,20260302,`, and a count, as `(2 rows)`.
- Any total in a table whose key is a number, or has several columns, if it fills the key with valid values.
- A total whose word is outside the key, as `3,Total,30`.
- A first or last line that looks like the others and holds their sum.

In a load: a line inside the file that looks just like the others, and holds the sum of ten or more above it. That is also [a journal's balancing row](bugs/balancing-row-taken-for-a-subtotal.md).

A load still misses subtotals under a key that is not one text column, if the first group has one row or they stand above their groups.

## What it costs

A real key with a listed word, as `balance-adj-7`, is refused every time until its sender says `all_rows`.

`door/doubt` went from 1,516 lines to about 270. Most of that is a move: the comparisons are now `tools/trailer`, which no node runs. `JsonTotals`, `WatchedRows` and `SeenDecimals` are deleted.
A request now keeps two bits for each column, and the beginnings of two values.

A million rows of five columns, three runs of each in turn on three crowded cores, with the third request to each node:

| | Before | After |
|---|---|---|
| CSV over HTTP | 0.82 to 1.17 s, on up to four threads | 0.79 to 1.19 s, on one |
| JSON over HTTP | 1.44 to 2.16 s | 1.30 to 1.80 s |
| `winnow load --dry-run`, with its start | 2.4 to 2.6 s | 2.8 to 3.1 s |

CSV first took 1.2 to 1.5 s, since each row's first value was matched with the columns' names by a regular expression. `NameFilter` now rules most out by a hash.
