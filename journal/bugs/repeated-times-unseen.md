# Repeated times that no leader saw

**Found by** the tester of the ledger fixes (a model).

**How it showed.** Most clocks went back, and all nodes restarted just after. Or they went back by under a second, and the leader paused. `as_of` a time that was
repeated meanwhile was not refused, and gave the watermark of its first coming.

**Cause.** Only the leader noted a repeated time, and only while the clocks were still behind. It asked them every 2 s.

**Fix.** A voter whose own clock goes back asks the others at once, which takes up to 0.1 s on the leader and 0.4 s elsewhere. Every voter notes what it then finds
(`RepeatWatch`), and keeps it until the ledger has it. One that was away takes the old time to have run for only 2.5 s after it last asked. Otherwise, on
its return, it would refuse times that came once.

**Not chosen.** Asking at once after a jump forward too. A moment in next year would then more often reach a stamp, and leave the cluster without times.

**Test.** `ClocksGoBackTest`: `aTimeThatIsRepeatedJustBeforeAll…`, `…WhileTheLeaderPauses…` and `aVisitToThePast…` failed without the fix. Of 300 simulated jumps
beside a pause, crash or cut of the leader, or a restart of all after 0.5 s or more, 5 left a time unrefused. All were of the second kind below.

**Cost.** While the clocks are behind, each voter may add a ledger entry every 5 s, where only the leader did.

## An idle cluster that restarts

What the voters had seen since the last stamp was in memory only. After a restart of all, even one by one, a time that came again got the watermark of its second coming.
Stamps cannot serve, [since they never fall](idle-clocks-go-back.md), and a ledger entry every few seconds would wake every node. So each idle voter writes what it has seen to
`ledger/times`, which costs it a synced file every 2 s. `anIdleTimeThatIsRepeatedAfter…` and `…LongAfterARestart…` failed without that.

## A stop of all voters

We first held that this had no fix. But a machine's uptime outlasts its processes. From level 3 each voter writes the agreed time, the boot's id and the uptime to `ledger/uptime`,
every 10 s and after a jump (`TimeAcrossStops`). A voter that starts in the same boot finds from them how far the clocks went back, and notes all that they may have repeated of its last run.
That can be up to 12 s too much, or the jump's length if the other voters ran meanwhile. It is a file of its own since `ledger/times` is written only while idle, in a form that cannot change.
`…OnlyWhileNoNodeRuns…` tests it.

## The limit

**The clocks go back while all voters' machines reboot, or in their last half second** (`…OnlyWhileAllMachinesReboot…`). Times that are repeated before they run again keep the
watermark of their first coming, the only one that live reads had then, those last moments apart. No rule can refuse just these. Voters that start 3 s behind their
last stamp cannot tell a jump of 3 s from one of an hour and an hour's stop. If the clocks have caught up, there is no trace at all. So every restart would have to refuse
every earlier time. The monotonic clock does not outlast a reboot.
