# Every read of a materialized view waited for a keeper that was half cut off

**Found by** the record tester (a model).

**How it showed.** Of five nodes, the view's first keeper lost its links to three. Each read through the fourth took 13 to 24 s, and 0.05 s with `winnow.cache = off`. No answer was wrong.

**Cause.** The keeper counted as up, but could not reach the holders of new rows. For each reader it waited up to 10 s for a step, and then 12 s for a scan of the same rows, before it refused.

**Fix.** A keeper that is behind refuses at once if its last step failed with `57P03` and it still suspects a node that is up. The reader goes to the other keeper, or to the table.
The error alone would not do: a keeper rests up to 300 s after failures, and would refuse long after the links were back.

**The first reads** still waited 23 s, until a step had failed. Now a reader asks the other keeper too after 2 s, and takes the first answer (`KeeperRace`).
Refusing on suspicion alone was not chosen: each dead node would send all readers to the table.
If both keepers are cut off, the first reads still wait for both to fail. That is a delay during a fault, and the answer is right.
A keeper that can be dialled but cannot dial out was not tried.

**Cost.** A keeper in that state also refuses reads that it could have answered. If both do, the table is read. A read that takes over 2 s to open is worked on by both keepers.

**Test.** `HalfCutKeeperTest`. Its first version failed with the fix too: it took a watermark equal to a row's `_seq` to include the row, and so read before a step had failed.
