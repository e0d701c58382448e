# Two lost appends got a table's writes refused

**Found by** `WholeWritesTest`, which was then eased to accept 299 refusals of 900. The reviewer (a model) pointed that out.

**How it showed.** With 2% of all messages lost, some seeds had writes refused with `57P03`.

**Cause.** Nothing repeated a lost append unless a later one revealed the gap. The writer instead closed the extent and shunned the sound holder. With several shunned it grows more patient, so each further loss cost
up to the call's 5 s, and two outlasted the table's 8 s.

**Fix.** `Replication` repeats its last append to a holder that has been silent for 200 ms while another has answered, and doubles that wait. A holder does not sync for an append that adds nothing.
Large clusters and crowded writers do not repeat, since their holders are mostly just slow, and their writes may wait longer.

**Not chosen.** Counting a failover as progress for the deadline: each loss would still cost seconds.

**Test.** `WholeWritesTest.noneIsRefusedWhileMessagesGetLost` demands all 900 again, in 100 seeds. Seed 60 failed before the fix. Seeds 1 to 500 passed once.

**Cost.** A holder that stalls gets up to five more copies of one append. Throughput was not measured.
