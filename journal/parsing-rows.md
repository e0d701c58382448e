# Parsing rows

The aim was 0.25 CPU-seconds per million Larchmere CSV rows. It was missed: the best run took 0.262.
The machine was shared and its speed drifted by 2x within a minute, so small differences here mean nothing.

## Design

COPY is read in two passes over 256 KiB. The first finds each value's bounds. The second converts one column at a time, so
each loop has one type and regular branches, arrays have their exact size, and a buffer known to be ASCII skips the UTF-8
check. When a value fails, the batch is read again row by row, to report the first bad line.

| One thread, 105-byte rows, best of 60, CPU-s per million | Runs |
|---|---|
| Scanning 8 bytes a step, digits one by one | 0.433, 0.390, 0.290, 0.396, 0.270 |
| A bit mask for each 64 bytes, digits 8 at a time | 0.262, 0.283, 0.336, 0.371 |
| Binary COPY | 0.200 to 0.335 |

The second form has fewer branches that depend on a value's length, but these runs cannot show that it is faster. In a
loaded node's profile, reading CSV took about 0.27 s per million: a third to split, and the rest to convert.

INSERT never builds a syntax tree, or a String of its text. One pass finds the statement's end, and a second reads each
constant straight into its column. In the first profile INSERT cost 1.6 s per million rows, of which 0.3 s was the first pass
finding every token; that pass now jumps from comma to comma. This is why the lexer works on bytes and makes no objects.

The planner first had a second lexer, on Strings, and the two had already drifted: only one joined strings across a line
break or took surrogate pairs. Queries now get their tokens from the one on bytes (the other is in commit bdfe1a2). On
300,000 random texts of quotes, escapes, comments and signs, 11 came out differently, all for a stray `$` that the parser
now refuses instead. Parsing a six-column INSERT, with the type names shared too, went from 317 to 332 ns a row (the best
of 80 passes over 50,000 rows, the same in three alternating runs). That is about 1% of an INSERT's cost, and was accepted.

## Nearer the floor

**The roofline.** A row of 94 bytes and nine values needs about 5 ns to be copied out of the socket's buffers, 5 to mark its
delimiters with vectors, 15 to note nine spans, 30 to convert five numbers and 15 to copy four texts: some 70 ns, by counting
instructions. The kernel's receive and AES-GCM add about 70 more, and belong to the socket's thread.

Four changes went in together. `Marks` lists the delimiters of a stretch at once, so that a row's loop has no branch that depends on
a length. Cells are kept by column. Each type has its own loop (`LongReader`), where one loop had made an interface call for each value.
Buffers are sized from the announced length, and used again.

One thread reads statements from memory. Each figure is the best pass of two runs, in CPU time, on a machine so busy that runs of one
build differed by up to twofold.

| Rows, ns each | Before | After | Bytes allocated, before and after |
|---|---|---|---|
| `venue` CSV, 12,000 in a statement | 189 | 124 | 176, 146 |
| the same, 1,000 | 264 | 126 | 474, 302 |
| the same, 200 | 210 | 135 | 599, 366 |
| the same, 10 | 308 | 273 | 896, 1,306 |
| texts in quotes | 322 | 145 | 176, 145 |
| `random` keys, text format | 216 | 135 | 184, 153 |
| `venue`, binary | 145 | 99 | 176, 135 |
| UUID key, float, boolean, date and NULLs, CSV | 508 | 201 | 207, 130 |
| the same, binary | 160 | 91 | 162, 125 |
| 975 bytes wide | 641 | 412 | 1,202, 1,164 |

With a bit mask in place of the list, the first line took 146 ns, so the list gains about 25 and the rest about 40.

**Cold code gained nothing.** Profiling code takes 670 ns a row before and after, and the first million rows take about 0.9 CPU-s either
way, most of it compiling. On a cold one-core node with TLS at 150,000 rows/s, the gain could not be told from the noise.

**INSERT.** `PlainValues` gives rows of plain constants to COPY's converter, and the grammar goes on from the first row that is not
plain, or has an error. With 200 rows in a statement, the door's threads took 970 to 1,700 ns a row against 1,700 to 2,600, where COPY
took 920 to 1,300. The pass that finds the statement's end is now a third of it. Values with casts, and parameters, go as before.

## Every way in and out

One node, one connection, a million Larchmere rows a round. CPU is the whole node's, with storing, judging and compiling.
Rates in include creating the table and a final count. Each figure is the range of the last two of three rounds.

| Way | Thousand rows/s | CPU-s per million |
|---|---|---|
| COPY CSV | 993 to 1,113 | 1.8 to 1.9 |
| COPY text | 1,041 to 1,089 | 2.0 to 2.4 |
| COPY binary | 1,009 to 1,044 | 1.9 to 2.4 |
| INSERT, 10,000 rows each | 398 to 410 | 3.6 to 3.7 |
| HTTP CSV | 1,063 to 1,225 | 1.7 to 1.8 |
| HTTP JSON Lines | 492 to 593 | 2.6 to 2.9 |
| Kafka CSV, one partition, with start-up and a 1.1 s pause | 363 to 375 | 3.3 to 3.6 |
| Kafka JSON, the same | 238 to 257 | 4.7 to 5.3 |
| COPY TO CSV | 1,714 to 2,336 | 1.0 to 1.3 |
| COPY TO binary | 1,833 to 2,011 | 0.7 to 0.8 |
| Cursor, 10,000 rows a fetch | 1,553 to 1,574 | 0.9 |
| HTTP JSON answer | 1,647 to 1,667 | 1.3 to 1.4 |

Prepared batches from 200 connections took about 1.8 s per million rows in the door, spread evenly over framing, binding and
checking: each row is two messages. They are the dearest SQL way in. pgjdbc's `reWriteBatchedInserts` avoids most of those
messages.

## Values

`postgresql.txt` in the tests holds what PostgreSQL 15 did with each of 201 inputs, as text, binary or SQLSTATE. The
query oracle later found one difference that the first inputs missed: above 2^53, Java may print digits exactly halfway to the next double,
and PostgreSQL never does.
