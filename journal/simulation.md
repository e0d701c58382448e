# The simulation

**Problem.** Faults that matter fall between two lines of code: after a write and before its sync, after a proposal and
before its answer. Real processes hit such a moment about once in minutes, and never twice the same way.

**What is real in it.** Everything under `node.DataPath`, the reads, the ledger's state machine and the codec. Ratis is not:
it owns threads, timers and files, and cannot be handed a clock. A model commits while a leader reaches a majority, repeats
proposals whose answer was lost, and lets followers lag or jump to a snapshot. The price is that elections, floors and
damaged Raft logs are tested only on real servers, and that is where the liveness bugs were later found.

**Choices.**

- The disk can cut the power just before its nth next change, in the middle of a task. With crashes only between tasks,
  a holder that answers and then syncs in one task could never be caught.
- Each seed draws from its own third of the faults, so that a rare fault is not drowned by common ones.
- Data is destroyed on the same F machines throughout a run. Any extent has F + 1 holders, so one copy always survives, and
  every loss is a bug. No bookkeeping of repairs is needed to know whether a loss was allowed.

**What it found.** Little, since each part had already met the same kit in its own scenario tests. Of the first 1,700 seeds,
4 failed, all on one disagreement: a writer that skips entries by a snapshot acknowledges with the end of the frozen segment,
not the row's exact number. Clients use that number only to wait for their own rows, so the contract was changed to a bound.
The check treats an acknowledgement as a bound only when it equals a segment's end. A second model, which had not written the
change, judged it as strict about the promises.

**Runs.** Seeds 10,000 to 109,999 passed at commit fa66891, in about 25 minutes of spare time on 32 cores. Seeds 200,000 to
204,999 passed at 501dc6c, after the last change to the code that it runs.

**What it cannot see.** Work takes no time in it, so it missed both cases of overload: the stall of a cold cluster
(`scale.md`), and a backlog of cold resends (`checked-assumptions.md`), which needed a disk that takes time.

## Real power loss

Five machines with TLS, `winnow promises --url U --seconds 150 --rate 40000`, then `winnow verify`. In turn: power loss on
two machines including the leader, power loss on all, a 3 to 2 partition, a one-way partition, and power loss on all with
one disk emptied.

| Commit | Rows checked | Result | Longest stall |
|---|---|---|---|
| 643b371 | 3,062,191 | No promise broken; all verdicts agree | 19.6 s |

It was repeated on d72ddbc with more faults (`promise-check.md`). That commit also passed 3,000 simulator seeds, from 200,000 on.
