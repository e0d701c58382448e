# A voter that was only paused waited as after a reboot

**Found by** the developers (models), as the cost of [noticing a resumed voter](resumed-voter-takes-itself-for-current.md).

**How it showed.** Of three nodes one was killed, and another stopped by `SIGSTOP` for 150 s. After `SIGCONT` the two refused writes until the third came back or was given up.

**Cause.** Where a resumed machine's uptime catches up, the process sees only a long pause. So every pause of two minutes counted as a resumption.

**Fix.** The pause now counts only for the time in which the kernel did not run either. A machine that is put back to saved memory loses its kernel's count with all else, and a process that is restored from a checkpoint gets a new socket.

| Sign that the machine ran | Why not, or why |
|---|---|
| Any clock, a timer's overruns, idle time in `/proc/stat` | They follow the uptime, and catch up with it. |
| Counts of interrupts or context switches | They have no known rate, so they do not show that it ran all the while. |
| A child process that ticks | It is frozen with its container, and is one more process for each node. |
| The other voter's word | It heard neither of the two in both histories. |
| **Keep-alive probes on a socket that is connected to itself** | The kernel sets each timer when the last has fired, so none is made up for. 98 came in 100 s. Java cannot read the count, so it takes five functions of the C library. |

With it, the same two nodes took a write at the first try, 3 s after the pause, whether the leader or the follower had been stopped. No hypervisor or checkpoint was at hand, so what those do to the count is reasoned.

**Cost.** One loopback socket, and two packets a second. Where it cannot be had, as without `127.0.0.1`, a pause counts as before.

**What is left.** A voter whose *machine* stood still waits beside a dead one. Let 1 stand still, 2 be silent and 3 run. In one history 1's machine was only suspended, and 2 is dead. In another it was saved, ran on while 3 was cut off, committed an entry with 2, and was put back.
1 and 3 hold the same bytes in both, with the same clocks and counts. The second is one restored voter, which must lose nothing, so both must wait.
The count's loss of 2% also makes a pause of the process pass for that after about 100 minutes.

**Tests.** `ResumedVoterTest.aVoterThatWasOnlyPaused…` and `MachineClocksTest`. `aVoterWhoseMachineStoodStill…` is expected to fail.
