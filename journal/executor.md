# One vectorised executor with PostgreSQL's answers

## The problem

The same operators run on holders and on the coordinator, must give PostgreSQL's types, scales and
errors, and must stay near a hand-written loop. Two rules of SQL pull against plain loops: a row that
is excluded or filtered out must raise no error, and a numeric's scale can differ from row to row.

## Decisions

**Kernels take no selection.** The usual design passes a list of row numbers to every kernel. Here a
kernel computes every row, so its loop is a plain counted one, and one class (`Selective`) deals with
subsets. A cheap expression is tried on the whole batch; if that raises an error, the wanted rows are
gathered and it runs again, and never speculates again. CASE, AND, OR, COALESCE, FILTER and filters
all use it. Only this design was built.

**Overflow is checked by batch.** `+`, `-` and `*` OR together the magnitudes of their operands, and
look at single rows only if those could overflow. A numeric batch that does overflow is redone in
BigDecimal. A sum is a long plus a BigDecimal that takes the long's contents whenever it would
overflow. This replaced the planned 128-bit sums: it is exact at any size, costs one predictable
branch, and a partial state stays one 8-byte column.

**`THEN amount ELSE 0` has two scales.** PostgreSQL shows `0` or `0.00` for such a sum depending on
which rows it saw. Typed honestly, the CASE is a column of BigDecimals, in one of the commonest report
shapes. So the sum is split in two: the values at the widest scale, as longs, and the largest own
scale seen, to which the result is cut back.

**Keys become small integers first.** Text keys are interned once for each dictionary entry, so a
group's key is a tuple of longs, and two text keys share one long. A slot holds half the hash and the
group's number, so the table grows without touching a key.

**DISTINCT calls are rewritten, not run.** `count(DISTINCT x)` becomes an aggregate over a GROUP BY,
so it spills and shuffles like any other. The price is one scan for each different DISTINCT argument.

**No generated code, and no Vector API.** Neither was tried: the profiles in `query-shapes.md` are led by hash
tables and copying, which neither would help.

## How it is checked

`ExecutorTest` holds queries with the answers that PostgreSQL 15 gave, and runs them in memory and with
spilling forced. The first run differed in one value: `cbrt(27)` is 3 in Java and 3.0000000000000004 in
the C library. Forcing spills at one byte first took most of 42 s, because every part was split again to
the depth limit; parts of a few rows are no longer split.

## Failures

- A CASE compiled its branches twice, once for each way of running it, and NULLIF repeated its argument.
  Both were exponential in the depth of nesting, and a chain of 40 hung a node.
- `string_agg(repeat('x', 10000000), '')` over 5,000 rows killed a node. A constant is a dictionary of one
  entry, so it counted as 4 bytes a row until it was copied, and memory was checked after each batch.
  Expressions and joins now refuse a coded column that would be too large once written out.
- `row_number()` over 4 million rows failed for lack of memory, because a partition was held whole. Ranks
  are now computed as the sorted rows pass. The others followed: see `large-groups.md`.
