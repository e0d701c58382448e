# Ratis over our own links, and what Ratis does not do

The plan was Ratis with its gRPC transport and its own reads. Reading the source of 3.3.0 before writing
any code changed that. The gRPC variant was never built, so there is no figure against it.

## What the source showed

| Where | Finding | What we do |
|---|---|---|
| `ReadIndexHeartbeats` | A "linearizable" read skips the heartbeat round if the commit index was confirmed once before. A deposed leader whose index has not moved answers at once. | Our own read protocol (`ReadPoll`). |
| `AtomicFileOutputStream`, the log worker | File content is synced, folders never. A vote is a rename; a new log file is a new name. | Sync the folder before answering a vote or a new term, and before the first sync of a new log file. |
| `SnapshotManager` | A received snapshot is not synced at all, and then replaces the log. | Sync it before it is published, and its folder after. |
| `raft-meta`, `raft-meta.conf` | No checksum. | Both are written afresh at every start. |
| `AwaitForSignal` | A signal before the wait is lost, so an appender can sleep through an entry until its next heartbeat. | Our own appender, on a semaphore. The applying thread has the same race, bounded by 100 ms; it remains. |
| `LogAppenderBase` | It prefers `matchIndex + 1` to what the follower says it needs. That fits the trial in which a wiped follower did not catch up. | Ours believes the follower. |
| `RaftServerImpl.start` | A server restarted inside a joint configuration refuses votes until a leader calls it, and there may be none without its vote. | An empty heartbeat to itself on the first vote request. |
| `VoteContext` | A voter refuses a candidate that is not in its own configuration, so one that missed a change of voters can block a live majority. | If the candidate's log is more recent, the vote is recorded under a known name, once a term (`Booth`). |
| defaults | It closes itself after a 60 s pause, stays out of elections for 10 s after losing a majority, and writes a second entry for each commit. | All changed in `RatisOptions`. |

`RpcType` is pluggable, and the interface is four calls. Carrying them over the node's links took one
small class, and gave TLS, changing addresses, the check that the right member answers, and one place
where every vote request passes. It removed a port and a second Netty.

## Cost of an entry

On this (nested) virtual machine a thread wake-up or a message costs in the order of 100 µs, so the
first version's profile was mostly threads handing work to each other. Two changes:

- Only the quickest majority gets each entry at once. A follower whose answer came too late to matter
  waits 30 ms and takes a batch. If a quick one slows, the waiting one's answer matters again and they swap.
- Followers learn Ratis's commit index only every 125 ms. Nodes apply entries from the feed, which is
  one message and no extra round trip.

Five ledger-only processes on 9 cores of a busy machine, C1 only, one entry every 5 ms, alternating runs:

| | first version (5cd093e) | now |
|---|---|---|
| leader CPU | 108% | 63% |
| follower CPU | 54 to 55% | 22 to 32% |
| commit, p50 / p99 | 3.8 / 5.4 ms | 3.1 / 6.4 ms |
| proposed to applied on a follower, p50 | 4.5 ms | 3.7 ms |

The tail is a little worse, as expected from asking fewer. That is still about 8 ms of CPU for one entry
over the whole cluster, so the sequencer's pace matters more than anything left here. Not tried: an
appender without a thread, which would save about four of some eighteen wake-ups.

## Reads

Forwarding to the leader, which then confirms with a majority, is two round trips. Asking the leader
and the voters *at the same time* is just as safe, as every answer is given after the read began, and is
one. With 50,000 reads a second over 5 nodes, a read took 0.53 to 0.72 ms at the median on unpinned
cores, and 1.2 to 1.6 ms on the 9 busy ones, with p99 from 4 to 10 ms. It cost about 0.9 of a core on each node.

A wrong guess: taking reads off their own thread was meant to cut their latency. Side by side it did not
(1.2 to 1.4 ms before, 1.2 to 1.6 ms after). Rounds follow each other without a pause, so whatever one
saves is spent on more of them. It stayed because it is one thread fewer. "Well under 1 ms" is met only
on a quiet machine.

## Failover

A Ratis follower sleeps a whole timeout and then looks at the clock, so it notices after one to two
timeouts; and a voter with a short log that tries first wastes another. Now a voter that has lost the
leader asks the others, and the one with the best log starts an ordinary election. A broken link cuts the
wait from 500 to 150 ms. The longest gap between two commits, five processes, the leader struck:

| | Ratis's timers, 500 to 750 ms | now |
|---|---|---|
| SIGKILL | 772 to 1078 ms (4 runs) | 297 to 498 ms (6) |
| SIGSTOP | 732 to 1108 ms (5) | 679 to 739 ms (3) |
| either, load average near 40 (left) and 150 (right) | 885 to 1780 ms | 291 to 1147 ms |

## Failures on the way

- A deposed leader stood still for 5 s: Ratis holds its lock while it waits for the appenders, and an
  appender that reports a higher term wants that lock. Ours reports without it.
- After a full disk Ratis never completed the follower's append. We waited 60 s for it, the voter still
  looked alive, and a drain removed a healthy one: 47 s without a majority. The wait now watches the
  log's health, and no change of voters goes ahead unless a majority of the result is answering appends.
- One test run had no leader for a minute. The leader died just after a promotion, and the
  empty heartbeat meant to wake the new voter named the candidate as leader, which Ratis refused since it
  knew another. Reading that path again showed the refusal of unknown candidates, which now has its own test.
- A leader that kept two of six peers went on for 8.6 s, and those two refused to elect another. Ratis checks
  for a lost majority only when no event has come for a whole timeout. We now check on every beat.
