# Judging while rows are synced, and what a small statement still waits for

On the quiet day a statement took about 7 ms and five nodes used 4.7 cores, where the aims are 5 ms and 2.3. Awaited batches reached 84,000 to 90,000 rows a second, of 100,000.
[Two](statement-path.md) [earlier](eager-feeds.md) entries tuned the pieces. This one asks what the shape allows. **The aims are still missed.**

## How it was measured

The machine's speed drifts by more than any of these changes gains. So a temporary patch switched between the variants each second, within one run, and logged the clock at each stage.
Unless it says otherwise, a table is one such run of five nodes on 8 cores of an idle 32-core virtual machine, with [the usual commands](statement-path.md#all-together), run for about a minute. Every checked answer was right.
A statement's time here is from its last row to its answer, inside the node. The two trips of a COPY to its client come on top.

## Where the time and the cores go

The quiet day before this change, from 30 to 60 s, in mean ms. There were 919 statements and 293 rounds a second, on 3.65 cores.

| Durable on three holders | To the leader | The round ahead | Preview | Commit | To the writer, and the rest | All |
|---|---|---|---|---|---|---|
| 1.22 | 0.26 | 1.87 | 0.74 | 2.18 | 1.24 | 7.51 |

| A commit: until the append leaves | Until the follower's Ratis has it | Its sync | Back | Until Ratis applies it | Proposing and applying |
|---|---|---|---|---|---|
| 0.33 | 0.29 | 0.95 | 0.25 | 0.18 | 0.18 |

Rows take 1.22 ms for the same trip and sync. So **Ratis costs about 1 ms a commit, and 1.5 ms a statement**, which waits for half of the round ahead too.

Another run, on a busier host, had 184 rounds a second, 4.2 cores and 30,000 sleeps a second:

| Threads | Cores | Sleeps a second | For each |
|---|---|---|---|
| Logs | 0.51 | 9,300 | Statement |
| Sessions and their sockets | 0.54 | 4,800 | Statement |
| Links and the writer | 0.57 | 4,300 | Statement |
| Ratis and the voter | 0.89 | 5,800 | Round |
| `control`, `order` and small judging | 1.00 | 4,800 | Round |
| Compilers | 0.51 | | Over a whole run, about 1 core |

A statement thus costs 1.8 ms of CPU and 20 sleeps, and a round 10 ms and 57. **Statements and compilers alone are over 2.3 cores**, so no pace of rounds meets that aim.
No single function stands out. The largest are the syncs, the sockets, and 3% for making lambdas in code that is not yet optimised.

## What was built

**A round may end early.** Every small append's keys now go to the leader as the rows leave, where only an eager feed's did. Rows that are not yet durable come last in the previewed round.
A verdict depends only on earlier rows. So once the answers are in, the entry takes the beginning that is durable by then, and the rest is previewed again. No round waits for another writer's disk.

| The quiet day | p50, ms | Mean | Rounds a second | Rounds that ended early | Cores |
|---|---|---|---|---|---|
| Only durable rows are previewed | 8.56 | 9.11 | 226 | | 4.25 |
| Rows that are being synced too | 7.94, 7.88 | 8.55, 8.57 | 226, 224 | A quarter | 4.21, 4.24 |
| The same, with rounds 5 ms apart | 8.69 | 9.21 | 186 | 28% | 4.07 |

The gain is most of one preview, so it grows with the time between nodes. The price is one more message for each append, since keys no longer travel with the report. All three rows paid that.

**A feed is eager only after eight prompt writes**, not three, and may then be late once. A feed that had merely caught up stopped sending, and the next round waited for it in vain, for as long as two rounds take.

**While an eager feed waits, no follower rests.** A commit then takes the quicker two of four followers, and not both of two.

| Awaited batches, from 8 to 63 s. Each row adds to the one above. | The heaviest feed's statements a second, of 112 | Rounds that waited in vain | A commit, ms | Cores |
|---|---|---|---|---|
| Before | 79 | 8% | 4.55 | 4.87 |
| Rounds may end early | 81 | 7% | 4.75 | 4.90 |
| Eight prompt writes | 95 | 2% | 4.45 | 4.95 |
| No follower rests | 101 | 3% | 3.70 | 5.23 |

In the burst the same four gave 30, 32, 36 and 29, of 51. So the last step showed no gain there, where rounds are 27 ms apart and a follower's rest is mostly over anyway.

These runs left out the first 8 s, in which [cold code](eager-feeds.md#all-together) puts the heaviest feed over 5 s behind. Nothing here changes that.

## All together

The commits before and after, in turn. A quiet day of 40 s and 30 s of awaited batches ran side by side, each on its own 8 cores, and **shared one disk**. Every checked answer was right.

| | Aim | Before | After |
|---|---|---|---|
| Awaited batches, thousand rows/s. None held. | 100 | 77.7, 81.0, 81.1 | 81.4, 84.9, 83.7 |
| Their statements' p50 in the last quarter, ms | | 17.5, 17.1, 16.0 | 17.1, 13.0, 13.3 |
| Their cores | | 5.8, 5.5, 5.5 | 6.1, 5.8, 6.0 |
| The quiet day: p50, ms | 5 | 10.4, 10.4, 8.8 | **10.7, 10.7, 9.2** |
| Its p99 | 20 | 27, 29, 23 | 33, 29, 25 |
| Its cores | 2.3 | 5.3, 5.1, 5.0 | 5.2, 5.1, 5.1 |

The awaited batches gained in every pair. **The quiet day was 0.3 ms slower in every pair, so its gain is not confirmed.** Its neighbour syncs more often now, which may be why, but that was not tested.
The next thing to do is to time it alone.

## What failed, or was not built

| Idea | Outcome |
|---|---|
| Rounds wait for every early append, and are never shortened | 0.45 ms less on an idle host, with the extra message counted. On a busy one it gained nothing, since each round then waited for its slowest sync. |
| No follower ever rests | The quiet day's p50 fell from 6.44 to 6.14 ms, for 0.5 cores more. |
| Wait for eager feeds for one round's time, not two | 92 statements a second against 95, and 39 against 36 in the burst. Left as it was. |
| Scans and the optimising compiler at nice 5, which cannot stop a node | Three nodes on 4 busy cores: an eager write took 41 ms in place of 46, and 36 with `SCHED_IDLE`. Short slices did nothing, for the third time. Not built. |
| After a preview, copies enter the winners without a second search | Not built. That search and the unpacking are under 1% of the CPU, and they check the committed verdict. |
| An appender without a thread | Not built. Telling Ratis of an answer can block on its queue of events, which the link's thread must never risk. Sending alone would spare one wake-up in eleven. |
| The leader counts the majority itself, and applies ahead of Ratis | Not built. It would save about 0.3 ms a commit, and be a second copy of Raft's rule. |
| Preview the next round while the last commits | Not built. With as many rounds as now, the wait is the same. It pays only by making half as many again. |
| Small rows travel in the ledger's entry, and logs are synced later | Not built. By arithmetic it saves 1.6 ms and 0.7 cores, which meets neither aim. Repair, freezing and backups would all have to know of rows that only the ledger holds. |

**For large statements, more entries did not help.** I expected the wait for the commit under way to be a sixth of the heaviest feed's cycle. The host was short of cores in these two runs, which had all 32.
Mean ms of that feed's writes, with `--keys random`:

| Each row adds to the one above | 1.2 M rows/s | 2.5 M offered | Entries a second | A commit at 2.5 M, ms |
|---|---|---|---|---|
| As it is | 76 | 91 | 60 | 14.7 |
| No cuts, which no longer bring an acknowledgement forward | 70 | 95 | 60 | 16.2 |
| Verdicts are proposed beside the entry under way, and that wakes resting followers | 68 | 104 | 89 | 17.8 |
| No follower rests | 71 | 113 | 84 | 17.3 |
| A large slice gets its round at once | 86 | 103 | 91 | 16.4 |

Commits slowed by what the waits had saved. None was kept.

**A row still takes 280 bytes of disk.** Three copies of its 31 bytes and of its index entry would be 113. The rest is the segments that rewrite the logs, the key logs' own copy of each key, and merges.
[Both designs](top-rate.md#what-was-not-built) that remove one of those change stored formats, and neither was begun.

## With other features

No file or ledger entry changed. A shortened round is an ordinary previewed entry, so [that table](round-path.md#with-other-features) holds, and `HistoriesTest` again could not tell it from another.

| | |
|---|---|
| A slow or dead holder, a full disk | Its writers' rows are left out of one round, and are previewed again only once durable. Only an eager feed's are waited for, once. |
| A refused write: closing, rights, changed columns, swaps | Its keys may be previewed, but it is never reported, so every round ends before it. |
| A faulty copy | Its later answer is compared with the previews' losers up to the round's end. Row counts are compared among the later answers only, since a preview counted more rows. |
| Another leader numbers a part of a previewed round | A copy uses its held keys only if they are those of just that part, and otherwise catches up from a sibling. |
| Flow control | Rows that are being synced count against the same credit. |
| A half upgraded cluster | No previews, so no keys are sent early and no commit is expedited. |
| Backup, restore, expiry, the past, a wrong clock | Nothing is stored, and all times are on the monotonic clock. |
