# The watermark stood while a destroyed zone came back empty

**Found by** `winnow promises` on 40 nodes that shared 20 cores: the watermark stood for 13.9 s, once. No row was lost. That run's logs were not kept, so a developer (a model) repeated the fault in the simulator.
There one seed of nine stood for 3.2 s on idle cores, and the others for under one.

**Cause.** A holder sends a column's keys to the corner of that column's first addressee. An emptied node retires its former self as it joins, and a retired member has no column.
So for a round that was open just then, the holder found no corner, and sent the whole column's keys to the retired member, again with each turn. The round waited until the shards asked for their keys.
They do that after five overdue times, which is 3 s on prompt nodes, and far longer on crowded ones. That this was the real run's cause is likely, and not proved.

**Fix.** The corner is that of the first addressee which still has a column. That seed now stands for 0.6 s.

**What is left.** A newcomer is a corner and a holder at once, before its links are open. On simulated cores that are 5 to 15 times as slow as usual, the watermark still stood for 0.8 to 2.5 s in 16 seeds. That was not traced further.
On 18 real nodes with the overlay, which shared four cores, it stood for 2.9 s as six started empty, and a write took 7.5 s. The 40 nodes were not run again.

**Test.** `LargeClusterTest.aRoundThatIsLateWhileAMemberIsReplacedWaitsOnlyBriefly`, which stood for 3.2 s before.
