# One faulty copy of a key shard decided a verdict

**Found by** the simulator, and listed as a known issue of 0.6.0.

**How it showed.** A copy that called a new key a duplicate, and answered first, got the row excluded. With one other copy left there was no alarm.

**Cause.** The first answer for a range covered the round. Also, two tied copies were both emptied, and the quicker could refill itself from the faulty one.

**Fix.** A verdict takes two copies that agree. A lone answer counts only while every other copy's node is down, does not respond, or tells the leader
that its copy is missing, far behind or on a failing disk. An emptied copy reads only raw rows while the disputed round is open, and its answers to later rounds are withdrawn.
Second answers used to be ignored in a round with a dropped table. Now they are compared on the other tables' rows.

**Test.** `WrongVerdictTest`. The four cases of a wrong first answer, and that of a tied copy, failed without the fix.

**Wrong turns.** The leader first waited 50 ms before it asked the silent copies, which `SequencerTest` showed to delay a lone copy's round. Only a large cluster's leader waits now.
A time limit on the second answer was not chosen, since a faulty copy may well be the fastest.

**Cost.** A round takes as long as each range's second fastest copy.
The wait at first had no end, which [stopped healthy clusters](second-copy-holds-the-watermark.md).

**Still open.** While only one copy of a range can answer, its wrong verdict is committed. Waiting for a second would stop the watermark meanwhile.
`WrongVerdictTest.aWrongAnswerOfTheOnlyCopy…` shows it. A copy now [checks its filter and new entries](bad-memory-hides-a-key.md), but that does not cover a verdict that goes wrong after the search.
These other checks were weighed, and not built:

| Check | Why it does not close the gap |
|---|---|
| Judge the round twice | Both passes use the same memory. |
| Have another node compare each loser with its winner's raw row | It would save unique rows, and pass that test. But a duplicate that is called new names no row to compare. |
| Search the raw rows for each new key | That is a rebuild of the range, which reads every table's keys and breaks the 5 s. |

With all fixes up to b661075b, `winnow bench --rate 3M --keys random --rows 90M` shows no cost beyond its noise. The versions took turns on 32 cores, and every checked answer was right.

| | M rows/s achieved | Node CPU-s per M rows | Acknowledged to readable: median, ms |
|---|---|---|---|
| 0.6.0 | 2.63, 2.81, 2.78 | 7.40, 6.36, 6.36 | 59, 57, 61 |
| Mended | 2.95, 2.98, 2.98 | 6.27, 6.62, 6.51 | 47, 51, 47 |
