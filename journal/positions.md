# The check of following jobs fails closed

**The problem.** A job that follows a table keeps a position. After an expiry, a swap or a restore it would miss rows or see them again, so its read is refused. Up to 0.7.0 the check looked for lower bounds
that it could solve for `_seq`, and passed all else. Each tester found another form: `NOT EXISTS` with a key, `LIMIT` or `OR`; `LEFT JOIN ... IS NULL`; a position from an expired row; a job's own clock. It told a job's
time from a report's by whether a row had arrived at that millisecond. Four wrong answers stood open. Its eleven classes had 1,643 lines, and the seven of today have about 1,150.

| Option | Outcome |
|---|---|
| Add the missing forms | Not built. [Marks by key](bugs/not-exists-hides-a-position.md) had been tried: the same words are a job's and a report's, so no reading of them is right for both. |
| Refuse every test of `_seq` but `_seq >= n` | Not built. It refuses joins on `_winner_seq`, and healthy jobs that keep their positions in a joined table. |
| Trace the numbers, understand a few forms, and refuse the rest unless a plain bound stands beside it | Chosen. What the words cannot say, the reader says with `AND _seq >= 0`. |

**How it works.** `NumberUses` follows whatever is computed from `_seq` up the plan, and lists each test of it. A comparison of the bare number or time with something that `Position` can compute apart is a bound. Its direction hardly
matters: under `NOT`, `CASE`, an outer join or `EXCEPT`, an end can be a start, and is checked as one. That took the place of the algebra of negations, branches and aggregates. `VoidPositions` gives the ranges of numbers or of times
that are void, and `Followers` holds each bound's values against them. A time is compared with the arrival of the last expired number, of the swap's number, or of the first number after a restore.

**Choices.**

- An end from before a swap is refused even beside a plain bound. `_seq >= 0 AND _seq < w` is a job's first window, and would be empty.
- A position from a row that is not found is refused on a table with a floor, whether or not its key ever came. That replaced the search among expired and spent keys.
- A start above the next number is refused only on the tables that are checked anyway. On others, a reader that waits for a future number keeps working, and a query pays one look at the catalog.
- Until a restored cluster has a new row, every past time is refused. Otherwise a job that polls by its own clock would step over the restore unnoticed.

**Clocks that go back.** Once rows got times again after such a step, a job by `arrival_time` could pass over them. A start among the repeated times, or among those that the clocks have yet to reach again, is void on every table. That alone does not turn on the rest of the check.

**Wrong guesses.** The first version folded whole conditions, which dropped the marks that say which view wrote a bound, and so refused a replaced view's own constant. The count that `EXPIRE BEFORE` makes is itself an end from before a swap, and has to turn the check off.

**Cost.** Reports that used arithmetic on `_seq`, functions of `arrival_time`, or `NOT EXISTS` over old marks need the bound. A joined position is read once, and once more for each void range above its least value. No times were measured.

**Other features.** The check keeps no state, and runs on the coordinator alone, so a full disk and a half upgraded cluster change nothing: an old node applies the old check. `latest.*` counts as its table. A time that is unknown counts as the next known one, or as the present, which refuses more.
A position that a role may not read is computed only where it cannot be probed, and is never shown. A closed period plays no part.
