# Projections on 60 machines, and at full size

## The questions

1. Does every acknowledged row outlive a cut of the power to all machines, on disks that lose unsynced writes?
2. Do 60 uneven, cold machines of 2 GB keep reports and feeds on time, when neither random keys nor projections fit in memory?
3. Does the whole workload hold, with all 3,000 readers active? Where does its time go, beside the least that the machines could need?

One machine cannot say. It cannot lose unsynced writes, the rows take terabytes, and nodes that share cores hide which of them sets the pace.
Sixty is the smallest cluster with the full size's load on each node. It comes first, since the full size can be had only once, for about 90 minutes.

## Sixty machines

One core and 2 GiB each, three zones, TLS, `random` keys. Each figure is one run. It took 41 core-hours.

**The power cut.** All 60 lost their power 27 s into 300,000 rows/s, and with it what they had not synced. They were ready 46 s after their start.
The table had exactly the generator's 6,676,677 winners, and the promise checker found all of its 642 acknowledged writes.

**One slow leader set the pace.** In the cold step the median machine was 75% idle, and the leader 0%. It was the founder, so it also had the heaviest feed, and it held rows and keys.
Its timers were on time, so it was not marked as lagging. Under the load it was, and handed over to the lowest id. So the lead went round the three nodes with the heaviest feeds.
The first guess was a regression. But 0.7.0 did no better on the same machines, which did about half as much per core as [those before](tenth-with-random-keys.md).

| Build | Cold: rows within 5 s of due | Look-up p50, ms | Small statement p50, s | The load's first 70 s, M rows/s |
|---|---|---|---|---|
| 0.7.0 | 91.8% | 202 | 2.0 in the last quarter | 1.9 |
| 3684fdb9, twice | 83.0%, 88.9% | 322, 122 | 1.3 and 0.8 in the last quarter | 1.6, 1.5 |
| 305c76b7 | **100%, held** | 79 | 0.6 in the last quarter | 2.4 |

The first cold step took three minutes, and the others one. 305c76b7 has four changes, not measured apart: all go round a busy leader; a busy founder hands over;
the lead tries every voter in turn; and the checks of reach and of witnesses, a fifth of the leader's messages, come a quarter as often.

**Catching up was one machine's work.** After 545 million rows, two projections caught up within 40 s. Netting had one slice, and did 0.4 to 0.85 million rows a second while 59 machines idled.
That led to [the spread build](projection-builds.md). The load was stopped there, so **question 2 has no answer**: neither 4 billion rows nor a fault ran on these machines.

## 600 machines

One core and 2 GiB each, page cache included, three zones, TLS, five copies, `venue` keys, and eight load machines of six cores. They were held for 85 minutes.
**The table reached 17 billion rows, and 18 by the last step, not 40,** since the load was too slow to leave time for the other steps. Every checked answer was right, the winners were exact after each step, and no node was killed for memory. The most that one took was 1,843 MiB.

### Where the time goes

`scripts/machine-times.sh` sampled each machine every 5 s. The shares are means over all 600, in percent of the core.
*Computing* is the node's process. *Sending* is the rest of the busy time, nearly all of it the kernel and the network's tunnel; an idle cluster has 6 and 5. *Host* is time that the host took away. *Disk* is time spent only waiting for it.

| Phase | Took | The limit, and how it is counted | Half, 90%, the last | Computing | Sending | Host | Disk | Waiting | For what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Joining, the starts spread over 53 s | 73 s | 53 s and one start of 14 s | 47, 67, 73 s | 61 | 7 | 2 | 0 | 29 | Their turn to start; most of the work is the rehearsal | They were started last |
| Loading 16.7 billion rows | 1,430 s | 400 s: 12 µs a row, as on one large machine, and 2.3 for its 230 bytes in the tunnel, over 600 cores | All were stopped at once. At 12 minutes the slowest had 0.84 of the median's rows. | 37 | 16 | 4 | 0.4 | 44 | Each round, which needs the leader (2% idle) and every machine | Slower machines, and keepers |
| The same under another leader, in its last 5 minutes | 6.8 M rows/s | 42 M rows/s | | 27 | 12 | 2 | 0.6 | 59 | The leader (0% idle), of whose core the host took 22% | |
| All nodes stop in order and start, the starts spread over 23 s | 113 s | 23 s and one start of 20 s | 111, 112, 113 s | Not measured apart | | | | | The voters, and then one round's verdicts | All wait for the watermark |
| All nodes are killed and start | 68 s | One start of 20 s | 55, 56, 68 s | 84 | 8 | 3 | 0 | 6 | They rehearse until the voters agree | Voters, which open their files last |
| Projections catch up with 9.9 billion rows | 329 s | 57 s: the processor time that it took, spread evenly | 146, 167, 329 s | 27 | 9 | 2 | 0.9 | 61 | Each slice's first rounds on its keeper, and then its builders | More work: one keeper of 32 never gave its slice to builders |
| The main job, 300 readers | Paced, 102 s | 1.5 M rows/s need 4% of the cores | | 18 | 12 | 1 | 0.5 | 69 | The slowest holder of new rows | More work: about 35 groups of 112 hold all new rows |
| The rush, 3,000 readers | Paced, 60 s | The same | | 24 | 15 | 2 | 0.6 | 58 | The same, and the three keepers of R2 and R5 | The same |

Single requests, on the last build. The limit counts 2 ms for each round trip that must follow another, and for a statement also half of the 200 ms between rounds.

| Request | The limit, ms | 300 readers, the better run: p50, p99 | The other run | The rush |
|---|---|---|---|---|
| A small statement | 125 | 1,045, 1,980 | 722, 1,591 | 614, 1,346 |
| R4, a look-up | 8 | 53, 222 | 42, 218 | 45, 212 |
| R1, totals | 12 | 131, 827 | 138, 2,503 | 568, 3,371 |
| R2, a day by symbol | 12 | 602, 2,130 | 595, 7,770 | 13,230, 27,525 |
| R3, netting | 25 | 1,532, 4,006 | 3,383, 13,066 | 7,336, 26,280 |
| R5, an account | 12 | 639, 5,780 | 1,328, 10,379 | 8,520, 15,278 |

**The machines mostly wait, so the way they coordinate must change.** No paced phase is within twice its limit.

### Every attempt

Builds: **A** is 305c76b7 with the first joint builds. **B** adds the spread build, a cheaper leader and the trial of longer rounds. **C** adds closed days, later races and readers that wait longer.
**D** adds single greetings. **E** is D with many runs at once, on the three first keepers of R2 and R5 only.

| Step | Build | Statements | Rows within 5 s of due | R2, R3, R5 p50, s | Their p99, s | What it showed |
|---|---|---|---|---|---|---|
| Cold and empty, 2 minutes | A | 400,000 | 72.2% | 0.6, 2.1, 0.6 | 2.3, 17, 2.4 | The heaviest feed got 60% of its rate |
| The main job and the promise checker, 2 minutes | B | 200,000 | 10.9% | 16, 44, 26 | 112, 102, 105 | Reports collapsed, and with them the poll |
| All are killed | C | | | | | **No leader in six minutes** |
| The same, then at once 2 minutes | D | 200,000 | 56.0% | 1.2, 3.5, 0.9 | 3.6, 7.1, 6.3 | The heaviest feed got a quarter |
| 90 s; the leader stopped in order at 62 s | D | 80,000 | 79.2% | 4.2, 3.7, 3.3 | 23, 19, 19 | Keepers fell behind |
| The rush, 90 s | D | 80,000 | 36.3% | 28, 13, 17 | 75, 60, 70 | Keepers fell 88 million rows behind |
| 102 s | E | 80,000 | 99.3% | 0.6, 1.5, 0.6 | 2.1, 4.0, 5.8 | Its last quarter held |
| 75 s | E | 80,000 | 98.3% | 0.6, 3.4, 1.3 | 7.8, 13, 10 | |
| 15 M rows/s for 10 s | E | 80,000 | 40.9% | 7.3, 7.0, 6.2 | 12, 11, 9.4 | It took 16 s. The 15 s before it held. |
| The rush, 60 s | E | 80,000 | **100%** | 13, 7.3, 8.5 | 28, 26, 15 | |
| 60 s beside the promise checker | E | 80,000 | 92.7% | 0.4, 0.7, 0.2 | 1.8, 3.9, 1.4 | The heaviest feed fell behind. A kill that was meant for this step came 4 s after its end. |
| 76 s; the leader's zone is cut off for about 25 s, while those four nodes are still dead | E | 80,000 | 25.3% | 2.1, 5.9, 0.7 | 11, 31, 10 | Two elections. The watermark stood for 13.4 s, and the checker saw a stall of 16.5 s. |

The promise checker found no broken promise in those two. A leader's death under load, the replay, the slowed and the destroyed machine, the heavy queries and `verify` did not run.

### What was mended

| Finding | How it was known | Change |
|---|---|---|
| After all were killed, the voters never agreed. | Each was 0% idle, and its ledger thread was encoding the list of members. Every waiting node greeted all 13 each second, and each answer has all 600. Two earlier starts had got through. | One greeting in 5 s, to one voter. The next start took 55 s. `GreetingsTest` counts the greetings. |
| The heaviest feed was slow on an idle machine. | Its thread waited in the commit of a large transaction. 200,000 trades are over 16 MiB, and those are not pipelined. | The script sends 80,000. A connection may have more under way, 29 MB at `2g`. |
| A keeper that is behind stays behind. | It took only long steps, and its core was not full. Each made one or two runs, in about a second, while rounds made three cuts. | Up to 12 runs at once. That is the step from D to E. |
| Races and refusals made more work. | From the code: a step takes longer than a reader waited before it asked a second keeper, and 6 s of lag sent readers to the table. | Four times the wait, and a limit that grows with the table. With closed days, that is the step from B to D. |
| The leader did needless work. | A profile: 16% of its samples planned the voters anew on each beat, and 15% compared bitmaps, mostly with themselves. Slow reads were also sent through it. | All three are gone. The gain was not measured. |

Two trials during the load showed no gain. Lowering the rank of scans and builds by hand left it near 15 M rows/s.
A leader that aimed at 2.5 s and kept four rounds open reached 22 M for 45 s, and then fell to 7. It was on a slower machine, so that says little. It is 46eeacb1. Builds B to E had it. **It is not in the product,** since it showed no gain and breaks `CreditTest`, so no build here is exactly a commit.

### What stands in the way

1. **Steps ask too much of too few.** Each cut of each slice is a read of every group with new rows. In the first rush, 14 machines were under 10% idle while the median was 66%, and holders turned down 97,000 reads in eight minutes.
   One read should serve all cuts of a step, grouped by cut on the holders. Then steps grow longer under load, and not more frequent. Closed days could spare R2 its steps too.
2. **New rows lie where the feeds are.** 200 feeds on the first 200 nodes fill a third of the groups. Opening extents on any group would spread every step threefold.
3. **The leader's one core.** It handles about 3,000 messages a second, and is 0 to 15% idle. In the load, 55 entries a second were mostly extents opening and closing, each pushed to 37 nodes. Which voter leads is chance, and it halved the load's rate.
4. **One connection carries 29 MB for each acknowledgement,** which is 255,000 rows a second only while that takes under 1.2 s. Rows could give up their memory once they are numbered.
5. **A successor came in the middle of the load,** was built at once, and has 32 slices for good, since it takes four times as many to replace it.

### What the simulator shows of it

Its ledger is a model, so it has neither the leader's work for Raft nor the two elections. These are expected to fail, on 40 nodes:

| Test | Without the trigger | With it |
|---|---|---|
| `StepMessagesTest`: messages a second that an often read projection adds to 27,670 | 552 in one slice | 6,769 in 16, of which about 1,000 are the readers' own |
| `LateFeedsTest`, on cores a tenth as fast: the longest wait for an acknowledgement, in a burst | 2.7 s | 8.8 s |
| The same while the leader's zone is cut off | 1.7 s | 10.3 s |

On cores a fifth as fast, neither event took over 4.4 s. So the last two show the symptom of a cluster with little to spare, and not its cause on the machines.
