# The planner: how much of Calcite to trust

**Problem.** Answers, types, scales, column names and errors must equal PostgreSQL's. The design gave
parsing, checking and rewriting to Apache Calcite. Its type derivation was known to differ, so the first
plan was to keep only its parser, and bind with the executor's type rules.

## What the parsers did

Before writing anything, 42 one-line queries in ordinary PostgreSQL went through each parser, and the
trees were printed with all parentheses. The lines were chosen where dialects tend to differ, so the
shares are not those of typical queries.

| | Calcite 1.42 (babel) | JSqlParser 5.4 |
|---|---|---|
| Refused | 14 | 5 |
| Accepted, with another meaning | 7 | 2 (only the first 12 trees were read) |
| Parsing a look-up, warm | 119 to 177 µs | 158 to 267 µs |

Calcite refused `DISTINCT ON`, `interval '3 months'`, `AT TIME ZONE`, columns named `value` or `date`, and
the `OPERATOR(...)` and `COLLATE` of psql's `\d`. The silent cases decided it:

| Written | Read as |
|---|---|
| `a + b::int * 2` | `((a + b)::int) * 2` |
| `a::text \|\| b::text` | `((a::text) \|\| b)::text` |
| `-a::text` | `(-a)::text` |
| `'a' \|\| 1 + 2` | `('a' \|\| 1) + 2` (JSqlParser too) |
| `a \|\| b * c` | `(a \|\| b) * c` |
| `timestamptz '2024-01-01 ...'` | the column `timestamptz` under an alias |
| `a isnull` | `a AS isnull` |

JSqlParser also read `a year` as an interval. The first line of that table changes money without an
error. Repairing the text before Calcite sees it needs a lexer and the right precedences, which is most
of a parser.

**Chosen:** no Calcite. A lexer and a precedence parser for queries (`sql/syntax`), a binder that calls
`exec.Typing` for every type rule, and four rewrites (`sql/rel`). The price is code of our own to keep,
and no cost-based optimiser: joins are ordered greedily from table sizes and fixed guesses.

Planning a look-up from text takes 12 to 14 µs of CPU warm, and the netting report 58 to 110 µs, on a
loaded machine. The first query of a process takes 0.33 s. So a literal that changes with each query needs
no rewriting into a parameter to hit a cache, and that planned mechanism was never built.

## Variables, not positions

The plan that runs names columns by position. Rewrites on such a plan must shift positions, and a slip
reads the wrong column of the right type. The rewrites here work on a tree whose expressions name
statement-wide variables, so a condition moves unchanged. Positions are given once, at the end, and unread
columns fall away in the same pass.

## Subqueries

One method covers every correlation: lift the conditions on outer variables, let equalities pass
groupings, windows and limits as extra keys, and join anything else with the distinct outer values
(Neumann and Kemper, "Unnesting Arbitrary Queries"). Three traps:

- A count over no rows is 0, but the outer join gives NULL. Counts get a `coalesce`, before the
  subquery's own output expression.
- A scalar subquery fails for more than one row only if that value is read. An aggregate that fails at
  once would also fail for groups that no outer row asks for. It is a count and any one value, checked
  after the join.
- Reading an input twice is wrong if it has a `LIMIT` among ties, a window or `random()`: the two readings
  may differ. Such an input is computed once (`Plan.Shared`). All others are copied, so that each copy
  gets its own filters.

## What the comparison with PostgreSQL found

The first run of the 138 written queries had one difference: `GROUP BY u.id` was looked up as a bare `id`.
Then 19 seeds of 700 generated queries on three nodes, with the written ones each time: 15,483 same
answers, 235 same errors, 42 where one server skipped a failing row, 122 refused or too slow in either
server, and 40 differences. Those were of three kinds:

- Floats above 2^53 printed with other digits. PostgreSQL never prints a decimal that lies exactly on the
  edge of the rounding interval, and Java does. Fixed.
- Constant or repeated keys in `ROLLUP` and `CUBE`, where PostgreSQL 15's answer depends on its plan. We keep
  the standard's, say so in the manual, and the generator no longer writes such keys.
- One time-out, with the limit lowered to 2 s for that run, on a nullable two-column `NOT IN`.

After the fixes, 6 new seeds of 600, with every operator spilling and every exchange forced: 4,336 same
answers, 73 same errors, 3 undecided, 28 refused, and no difference.

Before the first of those runs, the generator found a read that asked a holder for ever when a join's small side was
empty. And reading one `EXPLAIN` showed what no comparison of answers can: every `IS NOT DISTINCT FROM`
join ran as a loop over all pairs, because the type rules spell it `not(is distinct from)`. `PlannerTest`
now checks the shape of such plans.

A wrong guess about limits: counting the nodes that get bound was not enough. Sixty nested `BETWEEN`s share
their operand, and hashing that term to find a repeated subquery would have taken 2^60 steps before anything
was counted. Terms are now compared only with ones that were already bound.

## Queries that a generator does not write

273 reconciliation queries were written for four new tables (composite keys, `char`, added columns, the days when clocks
change), and run on three nodes with segments of 200 rows, every exchange forced and spilling at 4 kB. 211 agreed at once. One gave a wrong
answer: `AT TIME ZONE 'CET'` applied summer time, where PostgreSQL takes the abbreviation first. One failed in PostgreSQL itself
("mergejoin input data is out of order", joining `timestamp` to `timestamptz` across a gap). The other 60 were refusals or other error codes.

Then 337 odd scalar expressions, aimed at code that imitates PostgreSQL rather than follows a rule. 18 gave other values, most in
pictures: `HH24` with `PM` lost the afternoon, `to_char` of a float rounded its shortest decimal rather than its value, and a
pattern whose first quantifier is lazy must match as little as possible as a whole. All are fixed but one, a zone's offset in 1800.
The lesson: the joins and aggregates, which the generator covers, held, and the wrong answers were where it had no template.
The queries that agree are in `books.sql`. Still refused from those lists: `time`, `to_number`, `to_char` of intervals, `'today'`, and dates
with the month first.

**Recursion** could have been an operator of the executor, with the other inputs spooled on the coordinator. That reads a
whole table to follow ten links. Instead each step goes through the splitter again, and gets the key index, a broadcast or a shuffle by its size.
Shared `WITH` entries moved to the query's level for it, or a numbered entry would be computed again at each step, with other ties.

**Arrays** are their text, with the element's kind in the type. A real column form would touch every operator and codec.
The danger is a function of text that accepts one and answers wrongly (`ORDER BY`, `||`, `max`), so one pass over the finished plan refuses all
uses but a list of safe ones.

## The catalog

Matching each client's known queries would break with its next release. Real `oid`, `name` and array types
would touch every operator and format. Instead `pg_catalog` is SQL views over `sys.columns`, with arrays as
text, allowed only in statements that read the catalog. Two concessions came from the captured queries of
psql, pgjdbc and SQLAlchemy: a `SELECT` over a table that never has rows may use functions that we lack, and
the result of `array_agg` is announced as `text[]`, since SQLAlchemy takes a key's columns from it as a list.
