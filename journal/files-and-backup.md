# Loading files, and backups

## One statement at a time

**Problem.** `winnow load` should be as fast as COPY, survive a node's death, and give the winners that
COPY would: the first row of a key in the file.

Several connections at once would be faster, but two pieces under way are numbered in either order, so a
later line with other values could win. One COPY for the whole file keeps the order, but starts again from
nothing when its node dies. Chosen: pieces of 8 MB, one under way while the next is made. The cost is that a
bad line far into a file leaves the earlier pieces stored, which is safe here because a resend counts once.

4 million Larchmere-shaped rows (CSV, random keys), 3 nodes and the client on 9 shared cores of a busy
machine. Times are seconds, and those of `winnow` include starting its JVM.

| | psql `\copy` | `winnow`, one thread reading and encoding | `winnow`, reading ahead |
|---|---|---|---|
| Load CSV | 3.3, 3.3, 2.6 | 6.0, 7.2 | 7.2 (profiled), 5.6, 4.6 |
| Export CSV | 2.4 | 4.1 | 2.9 (same code) |
| Export Parquet | | 17.8 | 8.3, 9.4 (profiled) |
| Load Parquet | | 6.2 | |
| Backup (169 MB; the CSV is 384 MB) | | 7.6 | |
| Restore | | 5.0 | |

The middle column and psql's export are from an earlier run, in which a clean-up script deleted the
cluster's folder as it started, so take them as rough. Parquet export also stopped making a string for each
value between the two runs.

**A miss:** load takes 1.7 times as long as COPY. Not tried: streaming the next piece on a second connection,
and holding back only its end until the one before is acknowledged. That keeps the order, and would overlap
the server's parsing with its commit.

## Never guessing

COPY follows PostgreSQL, which rounds 1.005 into two decimals and drops the offset of a time put in a
`timestamp`. For files from people that is a silent change of money or dates, so load refuses each such value
and names the option that settles it. A decimal mark is taken from the file only when some number has just
one reading.

126 variants of two small files, saved as spreadsheets and editors save them, gave no silent misread. They did
show two faults: `1.23450E+03` was refused as a shortened number, though spreadsheets shorten only from 12
digits, and an empty file loaded as success. A round trip found a third: taking `\N` for NULL by default lost
the text `\N` from our own export. It is now a question to the user.

The 9,999 Bitstamp trades load as 8,304 new and 1,695 duplicate, as their notes say. Parquet files written by
pyarrow (five codecs, INT96 times, unsigned integers) load alike, and pyarrow reads our decimals back exactly.

## A backup is rows, not segments

Copying segment files would be fastest, but it needs a way into the nodes' folders, a cut through open
extents, and a restore that forges a ledger and rebuilds the key index. A winner depends only on the order
of the raw rows. So a backup is `raw.TABLE` in `_seq` order, through ordinary SQL with a reader's rights, and
a restore is a feed. It is incremental because a range below the watermark never changes, and it restores
into a cluster of any size. The price: `_seq` is numbered anew, and one connection sets the speed, about half
a million rows a second above, which is too slow for a first backup of 40 billion rows. Since 0.4.0 a restore [keeps the numbers](restore-keeps-numbers.md).
