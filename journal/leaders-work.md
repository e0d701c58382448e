# The leader's work in a large cluster

## The problem

On [600 one-core machines](projections-on-many-machines.md) the leader was 0 to 15% idle while the others mostly waited, and a small statement took 600 to 1,000 ms against a limit of 125.
On 60 such machines, at only 150,000 rows a second, it was 12% idle, and a statement took 270 ms.

Its profile was flat. What counts is messages: each costs such a machine about 0.25 ms, of which 0.1 is the kernel and the tunnel. So half a core is about 2,000 a second, sent and received together.

## What was counted

The leader of 60 machines, in messages a second. A call counts twice.

| | Before | Why so many | After |
|---|---|---|---|
| Bundles of reports | 1,360 to 1,480 | A relay hurried one for each entry. Its own reports, and each voter's, went singly. | 240 |
| Entries pushed | 510 to 530 | 28 entries a second, most of them [quick cuts](quick-cuts.md) | 290 |
| Raft | 550 to 600 | Every follower gets every entry, since they are further apart than a follower rests | 360 |
| Timing its queue | 150 | Each relay and voter, four times a second | 35 |
| All that it sent and received | 3,300 | | 1,500 |

With 3,000 active readers, polls for linearizable reads added about 500, and 5,400 over all voters.

The simulator has no Raft, but counts the rest at any size. With 2,000 statements a second, on cores a third as fast:

| Nodes | The rounds' entries a second, before and after | Bundles to the leader | Parcels of keys, at each worker | A statement's p50, ms |
|---|---|---|---|---|
| 40 | 113, 22 | 816, 219 | 197, 74 | 167, 126 |
| 200 | 82, 10 | 982, 358 | 214, 51 | 225, 197 |
| 600 | 68, 10 | 1,286, 632 | 296, 91 | 302, 238 |

## What was changed

| Change | Why | Its own gain |
|---|---|---|
| **No cuts above 16 nodes** | Since rows are acknowledged only once they are readable, a cut brings nothing forward. It also made coverage wait for the pause after each entry. | Four fifths of the entries in the simulator, and over half on the machines, whose leader was too slow to make more |
| **A round shares the entry that covers the last**, if half its time has passed | With one entry a round, a statement waits one and a half rounds. With two, at half as many rounds, it waits one and the judging. Those are equal when judging takes half of the time. | Not measured apart |
| **Relays send about four bundles a round**, with their own and their voters' reports | The leader uses them once a round. | The first table. A report waits 25 ms more on average, from 100 nodes on. |
| **All groups send keys from one row** | Holders took turns by extent, so every row had a sender, every worker was a corner, and each got a message from every row. | A third of the parcels: 4,800 a second to 1,430 on 60 machines. A round depends on a fifth as many corners. |
| **Others' proposals are appended in batches**, which share a call and a push | An extent's opening cost as much as a round. | 200 real ledgers in one process, 55 proposals a second: 1,590 pushes to 600, and 550 calls to 315. A proposal took 32 ms in place of 6. That was with half of today's wait. |
| **Two voters poll for those who read often** | Each relay had too few reads to merge. | The same ledgers, 600 reads a second: the leader's answers from 590 to 165, and all polls' calls from 4,600 to 1,000. A read took 25 ms in place of under 1, with polls 30 ms apart, so they are now 20. On 60 machines, 5,400 messages fell to 1,100. |
| The rows of dropped tables are found once a round, and a late round is looked at less often | Each of 3,000 verdicts walked all slices, and each bundle all ranges. | The leader's time for 600 nodes' verdicts, alone: 9.1 ms a round to 7.2, and with 600 slices 13.6 to 10.0. One run each. |
| A corner looks only at slices that its row holds | It ranked the holders of every slice. | That was 29% of the simulator's time at 600 nodes. |
| A corner that gets its keys before their round looks again when that comes | It waited out its 100 ms. | Seen in the code. `RoundPathTest` has the case. |
| The nodes of a group each begin with another range | Two verdicts cover a range, so all are covered after two fifths of the work. | **Not measured,** and no test guards it. The simulator gives judging no time. |
| Relays that hold rows are of different columns | They were all of one or two groups, whose ranges then had only busy copies. | The longest standstill in a flood, over 32 seeds: 6.3 s to 4.0. Before all these changes it was 5.5. |

Together, one run each:

| Machines | | The leader's idle time | A small statement's p50, ms |
|---|---|---|---|
| 60 | Before, with 30 and 300 active readers | 12%, 8% | 270, 320 |
| 60 | After, warm | 48% | 220 to 240 |
| 200 | After: cold, a rush, the bulk load | 52%, 59%, 44% | 250, 270 |
| 431 | After, on a slow machine that also took a feed: cold, the bulk load | **17%, 10%** | Not read |

The second "before" had the batches and the pollers already. So up to 200 machines the leader is near half of its core, and a statement near twice its limit.
On 431 it handled about 1,900 messages a second, hardly more than on 200. But they cost its machine 0.4 ms each, and the host took another 10 to 15%. **There the aim is missed.**

## Where a round's time goes

A patch logged each step on all 60 machines. They were cold and 73% busy, and the host took 27% of the leader's core, so this is a bad case. Median ms after the round was proposed:

| Committed | The median node has it | The last sender begins | It has sent | The last corner has passed on | Two verdicts for each range | Coverage is proposed | Committed |
|---|---|---|---|---|---|---|---|
| 47 | 68 | 110 | 156 | 174 | 225 | 350 | 420 |

In half of the rounds, coverage waited for the commit that opened the next round.

## What failed, or was not built

| Idea | Outcome |
|---|---|
| Rounds twice as often, since they are cheaper | In the simulator 120 nodes took 105 ms in place of 166. But that is 20 entries and 570 bundles a second, which leaves a slow leader no time. |
| One row sends for eight rounds in a row | No gain on 40 slow nodes. |
| The writer takes its turn as a sender like any holder | A heavy feed's writer sent 2.1 MB for 400 kB of rows. It is passed over from 8,192 rows on. |
| Relays on the diagonal itself | A test pauses those four nodes, and the watermark stood for 3.8 s. That showed [a weakness of every layout](bugs/reports-wait-for-a-paused-relay.md). |
| Followers that are not needed rest until a commit is late | Not built. It saves about 2% of the core, and a commit would wait for all of six in place of six of twelve. |
| Reads that ask a majority for their last entry, and not the leader | Not built. It needs a second proof for restored disks and changes of voters. |
| Two rows send each small round | Not built. By the table above it could save 60 ms on busy machines, for twice the parcels. |
| Previews above 16 nodes | Not tried. |

## What stands in the way

- One leader, whose host took a quarter of its core, was 2% idle, and statements took 600 to 900 ms. Such a leader [now hands over](slow-leaders.md), but an election still picks by chance.
- In the load on 431 machines the leader sent 7 MB a second of entries. By arithmetic those are mostly losers, once for each relay and twice for each voter. A second level of relays would save most of that.
- Coverage and the next round wait for each other's commits. Opening a second small round only when the first is unusually late would spare that.
- An idle node of the 60 used 7% of its core: 0.9 for the compiler, 2.6 in the kernel, and the rest on a dozen timers, none over 0.5. Nothing was done about it.
- `StatementFloodTest` and `LostMessagesTest` have margins of about a second. In the second, the watermark stands because every writer waits for a lost append.
