# Every way in, on other tables

`winnow bench ways` loads five tables by each way, into one Winnow node and into PostgreSQL 15 with a primary key and fsync,
and compares the stored rows. No key repeats, which spares PostgreSQL its `ON CONFLICT`. Every figure is one run of a second
or so after two warm-ups, on 8 shared cores, so differences under a third mean little.

## The first run

`--nodes 1 --scale 0.4`: four sessions, 10,000 rows a statement. Thousand rows a second, Winnow / PostgreSQL:

| Table | CSV | Text | Binary | INSERT | Prepared |
|---|---|---|---|---|---|
| Integer key, 3 columns | 1,634 / 1,253 | 1,497 / 1,023 | 1,430 / 1,199 | 1,464 / 542 | 1,000 / 412 |
| Key of 3 columns | 2,072 / 787 | 1,911 / 739 | 1,312 / 834 | 1,155 / 222 | 886 / 356 |
| UUID key, floats, quoted names | 1,513 / 786 | 800 / 659 | 2,042 / 1,003 | 796 / 379 | 694 / 395 |
| 100 columns, 70% NULL | 690 / 459 | 699 / 452 | 667 / 358 | 269 / 41 | 257 / 117 |
| 1 kB of JSON | 275 / 201 | 515 / 219 | 542 / 227 | 360 / 101 | 320 / 163 |

| Finding | Change | Afterwards |
|---|---|---|
| The narrow table left cores idle: 10,000 rows stretched a round to 16 ms, and each session waited for it. | A round's length no longer grows with its rows. | CSV 4,412, text 2,523 |
| A value with a doubled quote, a quoted comma or an escape sent its row through two passes of single bytes. | The fast scan tracks quotes and escapes, and decodes only those values. | JSON as CSV 575, and from 17.5 to 8.8 CPU-s per M rows |
| One such row, or one accent, made every text of the batch go value by value. Reals, and doubles of over 15 digits, went through a regular expression. | Text is checked a column at a time. Floats have a direct path. | UUID table: CSV 2,792, text 3,446 |

The last column has all three changes, and the next one.

## One connection

A COPY was parsed on one thread. Now its own thread only finds the cells, and up to four others convert and encode them.
Cutting the input at line ends, so that the other threads could also split, would leave less on that thread. But a cut needs the state of
the quotes, and errors need line numbers, so it was not built.

| 6 million trades, one node, 8 cores, seconds | Before | After |
|---|---|---|
| `\copy` in psql, second of two | 3.5 | 2.6 |
| `winnow load`, into the new node | 4.4 | 3.9 and 4.2 |

`load` now sends a statement on a second connection while the last is being stored. The gain was small, because the command itself
was the limit: one thread made strings of the cells (2.0 s) and another checked and restated them (2.2 s).

So a line in which nothing needs restating is now copied straight into the statement. Any other line goes to the full parser, and
`PlainLinesTest` compares the two on odd files. Sending the file as it is would be faster, but would lose the checks of money and dates.

| 6 million trades (642 MB), tmpfs, one node, 8 shared cores, in turn | `\copy` | `load` before | `load` after |
|---|---|---|---|
| Seconds; the first `\copy` meets a new node | 3.4, 2.1, 2.1 | 4.6, 4.2, 3.7 | 3.5, 3.7, 3.3 |
| Seconds, with the machine busier | 4.1, 2.9, 2.9 | 5.8, 6.3, 5.5 | 4.6, 4.9, 4.5 |
| The command's CPU-seconds, in the first three | 0.7, 0.6, 0.7 | 8.4, 7.7, 7.1 | 5.6, 5.8, 5.0 |

That is a sixth faster, for 30% less CPU, and **still 1.6 times as slow as COPY** into a warm node. One thread needs 1.6 s to read
and check the lines, a JVM has to start, and 80 statements commit one after another. Checking on several threads was not built.

One COPY of a whole table (`--batch 100000000 --sessions 1`) ran at 3,898, 1,949 and 233 thousand rows a second on the narrow,
UUID and JSON tables, against PostgreSQL's 861, 300 and 86.

## Where PostgreSQL is faster

| Composite key, thousand rows a second | Winnow | PostgreSQL |
|---|---|---|
| 200 sessions, 5 rows a COPY (CSV, text, binary) | 98, 138, 122 | 123, 160, 145 |
| The same by INSERT | 183 | 112 |
| The same as a prepared batch in a transaction | 70 | 89 |
| One session, one row an INSERT | 0.28 | 2.2 |

These wait for latency, not for CPU. PostgreSQL answers after one fsync. Winnow syncs the log, then the ledger, and passes the
statement through several threads on the way. Entries of the ledger are at least 2 ms apart, and a statement causes two. With
`order.paceMillis=0` the lone session went from 238 to 503 statements a second on one node, but from 210 to 135 on three, and
200 sessions did not change, so the pace was kept.

## Uneven traffic

Five nodes on 12 shared cores, `venue` keys, no readers, one run each. In each, every row was readable within 5 s of being due.

| Options | Due to readable, p99 and worst in ms | |
|---|---|---|
| `--rows 54M --rate 1.5M --hog 0.5 --disturb hot_key --disturb-rows 5M` | 511, 553 | Small statements took 26 ms on average, against 24 ms without either. |
| `--rows 48M --history 20M --rate 1M --tables 50 --disturb burst` | 1,962, 2,006 | The burst drained at up to 5.5 M rows/s. |
| `--rows 16M --history 12M --rate 200k --disturb giant_copy --disturb-rows 30M` | 194, 270 | The COPY took 19.6 s, and the feeds ran throughout. |

The feed with half the rows was near its limit. Its statements held 42,500 rows on average, of the 50,000 allowed, and 16 ms of
each 55 went to parsing. That run was made before COPY was converted on several threads.
