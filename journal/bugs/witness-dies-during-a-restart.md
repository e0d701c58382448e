# Open: a restarted voter waits for a witness that died at the same moment

**Found by** an unsteady `HealthyMajorityTest.twoOfThreeNodesServeAfterOneOfThemRestarts`, and then by the core tester (a model).

**How it shows.** Of three nodes two are killed together, and one is started again. If the other was its first witness, as the leader is for a follower, it waits, and logs the `give-up` command that ends the wait.

**Why no rule can serve here.** Let 1 restart, 2 be absent and 3 run. In one history 2 has just died. In another, 1's stopped machine was saved with its memory, started on 2's word while 3 was cut off, committed with 2, and was resumed.
That is one restored voter, which must lose nothing. 1 and 3 hold the same bytes in both. So if 2 may vouch alone then 3 may not, and one of the two deaths means a wait.
`SurveyHistoriesTest.aNoteThatEitherOtherVoterCouldVouchForWouldLoseOne` replays both.

| Attempt | Outcome |
|---|---|
| Either voter may vouch | Two entries at one index, in that replay |
| Put the other witness first | Moves the wait to the other death |
| 3 takes the orderly end of its link to 2 for 2's death, before which it was told all | A proxy or firewall can end a link too. Not built. |
| Compare the clocks of 1 and 3 across the stop | A hypervisor may advance a resumed clock, and time would decide safety. Not built. |

**What was mended.** The note was renewed every 500 ms. So it named a dead voter for that long, and named nobody for that long after the voters grew to three, which is when the test strikes.
It is now renewed every 50 ms, and before a change of voters is acknowledged. One late answer no longer drops the leader from it. Which of these failed the test was not seen, since no log was kept.

**Tests.** That test killed nodes 1 and 2 whoever led, and so could also ask for the impossible order. It now kills the two followers, as early as before. The other order is
`RestartNoteTest.aFollowerServesIfTheLeaderDiedWhileItWasStopped`, which is expected to fail, and checks that `give-up` then loses nothing.
A reviewer (a model) found that neither restarts the leader. `theLeaderServesIfItsFirstWitnessDied…`, also expected to fail, and `theLeaderServesIfTheOtherVoterDied…` do. They read the order from the stopped leader's note.

**The kernel's count does not help.** It [tells a paused process from a resumed machine](paused-voter-waits-as-after-a-reboot.md), but ends with the process, and would leave a stopped node with a running one's blind spot:
a clone of the machine that commits with 2 while the original runs on has no gap in any clock or count. So the proof holds even if time may decide safety. Today that clone loses nothing.
