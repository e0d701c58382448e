# A leader without idle time hands over

On [60 one-core machines](leaders-work.md#what-stands-in-the-way) whose speeds differ by two times, a leader that was 2% idle made a small statement take 600 to 900 ms, against about 230 under one that was 48% idle.
Nothing replaced it. Its timers were on time, since the ledger's threads go first, and a busy node is on purpose not taken for a [lagging one](slow-machines.md).

## The options

Only the last was built.

| Option | Against, or for |
|---|---|
| Hand over at high use of the processor | The process's own use leaves out the kernel and the host, which took half of that core. A new leader is also busy with compiling, and could pass the lead on for ever. |
| Time a fixed computation on each voter, and elect the quickest | The time depends on the compiler and on the node's other threads. It misses what a message costs the kernel and the host. |
| Rank the voters by what other programs and the host take | The leader's own messages raise that, so whoever leads looks worst. |
| Prefer some voter at each election | It delays every failover, and knows no more than the rows above. |
| **Hand over when the leader's cores are never idle and a voter's mostly are, and remember who has been tried** | It measures the symptom. Followers have the same work, so the idlest is likely the quickest. A wrong guess costs a hand-over, and each doubles the time until the next. |

The memory is each voter's own, so it needs no entry and ends with a restart. The leader asks the others only while it is itself full: twelve calls every 5 s.
The limit of 15% lies between the leaders that were 8 to 12% idle and slowed statements, and those of 44% and more that did not.
Small clusters are left out: their leader is full because of rows, which a hand-over does not move.

## Figures

`LeaderLoadTest` runs the rule on 13 simulated voters. Bursts of 15 s move nothing. If leading fills every voter, the lead moves six times in an hour.

Thirty-three real nodes ran on four cores, with the leader bound to one of them beside two busy loops.

| The other voters | Outcome |
|---|---|
| One had a core to itself | It led within 45 s. No statement failed, and the longest took 0.66 s. The leader had not been the limit, so the p50 only went from 132 to 121 ms. |
| All shared three busy cores with the other nodes | No hand-over in 80 s |

## A slow leader repeated its marks

On 431 machines a new leader took over 2 s to commit the marks of a lost zone, and entered them again every 500 ms. It now repeats a decree only once it has applied all that its log held after it.
The test is `SlowDiskTest.aLeaderDoesNotRepeatAMark…`.

## What is left

An election still picks by chance, so a slow leader stays for 45 s. That includes the seconds after a lost zone, when it has the most to do.
