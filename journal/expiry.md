# Rows expire, and their keys stay

## The problem

At 1.5 million rows a second, 40 billion rows arrive in under eight hours, and none could leave. A table for each day counts a resend into the next day twice,
and so does forgetting keys by age.

## What was built

A table has a floor in `_seq`. `EXPIRE BEFORE` is a change to the catalog, and takes a number as a rename does, so each watermark has one floor.
A second entry frees the rows 20 s later. Each holder then cuts its own segments down to stubs.

## What a stub is

| Option | Cost | Verdict |
|---|---|---|
| A new segment of the key columns, swapped in by an entry | It has another checksum, which is in the file's name, in the ledger, in a volume that never changes, and in its lot's digest. It needs a second holder's check, as a freeze does, and an entry for each segment. | Not built. |
| Holes punched into the file | Repair would send the zeros, and a copy of the folder would fill them in. | Not built. |
| The bytes of the key columns, numbers, frozen set and footer, with a list of where they lay | One copy, and a check. The footer is the same, so the ledger's checksum still proves every byte. | Chosen. |

So the ledger, volumes, repair and balancing know nothing of stubs, and holders need not agree on when to cut. A node that was away needs no special
case: reads go by the floor, and its copies are cut like anyone's. Repair needed one line, for a source whose file shrinks during a download.

A stub keeps its key columns' filters and directories, which it does not need.

## Why there are two entries

With one, every step of a retention would fail the reports that were running. With a timer on each holder and no second entry, a coordinator could not tell
whether a plan is still whole once closed periods let stubs leave the ledger. Now the ledger keeps the floor's steps until they are freed, and one number says
what may be gone. The timer decides only when that is proposed.

The entry also records the span of the freed winners' times. Without it, a retention would refuse `as_of` for nearly all of the past, since each hour's step frees
some row that the earlier watermark showed. With it, yesterday's report on yesterday's trades still runs, unless a freed winner was dated in the future.

The floor is a field of its own in a read's plan. Passed as the plan's first number, it would have made every report count as a short read of the tail, and take the tail's memory.

## What else assumed that rows stay

| Part | Change |
|---|---|
| Kept aggregates | The floor is in the key. Each step empties them, so retention moves in steps. |
| `_differs` | Holders keep findings from before the winner expired. A table with a floor uses them only to skip equal losers, and finds the other winners again. |
| Counts | The entry carries how many rows and losers lie below the floor, since the ledger does not know where the floor cuts a segment. |
| `verify`, backups | They read `keys.t`, a scan that passes the floor and names only key columns. A backup's catalog has all rows below a floor as freed. With the live catalog, one taken within the 20 s restored a past in which those rows showed with NULLs: a sum of 100 for 200. |
| Followers | Lower bounds on `_seq` are carried down the whole plan before it runs, and a position in another table is read once more for that. Checking only a scan's own range missed bounds under `OR`, `NOT` and `CASE`, above limits and windows, and in joins with more than one row. Sums and quotients are solved for `_seq`. A position that comes out NULL is sought again among the expired keys. Refusing every other use of `_seq` was dropped: it would end joins that ask which row came first, and a `CASE` that marks a change of units. Nested views can double the bounds at each level, so over 20,000 are refused with `54001`. |
| One table's restore | A folder can have rows, then only keys, then rows, and a table has one floor. So the keys' winners are sent first, and expired. Their losers are left out, since they would beat winners that come later. |
| Rebuilding the index | It leaves out losers, whose winners' stubs may be gone. |

## Measured

`winnow bench --url ... --rate 1.5M --readers 0`, on a shared machine. A few seconds into the paced phase, `EXPIRE BEFORE` half the watermark. One run each.

| | 1 node, `random` keys | 3 nodes, `venue` keys, a grace of 5 s |
|---|---|---|
| Rows expired | 56.4 M | 13.4 M, three copies of each |
| The statement took | 0.2 s | 0.4 s |
| The last stub was cut after | 23.7 s | 6.6 s |
| The segments that there were at the statement | 3,794 MB, then 2,799 | 1,584 MB, then 1,077 |
| Bytes freed for each copy of a row | 17.7 of about 35 | 12.6 of about 21 |
| Rows readable within 5 s of being due | 100%, at most 0.62 s | 100%, at most 0.37 s |
| Winners in `keys.trades`, which equal the generator's | 181,587,487 | 44,774,997 |

The benchmark's own last check counts `trades`, and so fails after an expiry.

This table is narrow, and its keys are about half of a segment. The key index takes another 25 or 10 bytes a row. So expiry alone gives back
30 to 40% of a row's disk here, and only closing its period gives back the rest.

## Checked

| Run | Result |
|---|---|
| 400 seeds of the simulator, and 6 on 36 nodes: 3,589 floors | Passed. |
| `winnow promises --expiry`, 3 nodes, 7 faults, the index lost twice: 11,012 resends of expired winners | Passed. |
| 5 nodes on 3 cores, 21 faults: 47,672 such resends | No wrong answer. But after `grow`, key ranges were still moving when the check's two minutes ended, which it counts as not recovering. They settled 11 s later, and no copy was missing. Seven nodes then shared the three cores, with 5.9 million rows. |
| 5 nodes with 8 more cores, `grow` and 7 other faults: 13,512 such resends | Passed. This `grow` came early, with few rows, so it does not explain the run before. |
| A rebuild that skips stubs, and a cache without the floor in its key, both planted | Caught by `NO_KEY_WINS_TWICE` and `EXPIRY_IS_EXACT`. |
