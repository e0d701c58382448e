# Open: repeated times that nobody notes

**Found by** the tester of the ledger fixes (a model).

**How it shows.** After 18 s without rows, all clocks go back 15 s, and rows come again. `as_of` a time from before the jump then shows those later rows, for good. Repeated times also escape
refusal if all nodes restart just after a jump, or if a jump of under a second falls beside a pause of the leader.

**Cause.** `RepeatedTimes` knows a repeat by the last stamp, and an idle cluster makes none. In the other two cases no leader looks in time.

**No fix was tried.** The leader sees its agreed offset fall, and could note the span from that. A stamp every few seconds while idle would narrow the first case too.

**Test.** `ClocksGoBackTest.aTimeThatAnIdleClustersClocksRepeatShowsNoLaterRows` is expected to fail. It shows the first case only.
