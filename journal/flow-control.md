# One flow control

## The problem

Five classes each limited rows by a rule of their own: `Window` and `CopyProgress` on the leader, `Backlog` and `Replays` after a
row was numbered, and `SlowStart` in the session. Nobody could read in one place why a row waited. On 100 one-core machines, one
connection that awaited COPYs of 400,000 new rows got 150,000 rows/s with its node 56% idle, because `SlowStart` began again with each
statement. The heaviest feed needs 255,000.

## The design

`verdict/round/credit` has one measure, keys that await verdicts, and one rule, `Credit`: as many may wait as were just judged in a
set time. The leader applies it to all keys, from the verdicts of each range's two fastest copies. A writer applies it to each feed's old
keys, before the rows are appended.

| Before | Now |
|---|---|
| `Window`, `CopyProgress`, and a stall rule for small clusters only | `Grants`. No credit is granted while a round has waited twice the aim, at any size. |
| `SlowStart`: its own law of growth, for one statement of over 16 MiB | The feed's `Account`, which outlives the statement, and covers every statement of 64 rows or more. |
| `Replays`: acknowledgements held back after the damage was done | The same account rests before the next append. |
| `Backlog` | Still a rule of its own, in `Accounts.whenPrompt`. See below. |

`Pace` stays, as the rhythm of rounds. It limits no rows.

## Options

All were weighed on paper. The chosen design passes the tests of the five old classes with their limits unchanged.

| Option | Verdict |
|---|---|
| The leader hands each writer credit before it appends | Not built. It adds a round trip to a feed's first statement, and credit lies idle on 600 writers. Unnumbered rows wait on disks, where they cost nothing. |
| Credit small enough that every key could be cold, and no hold on acknowledgements | That is 83,000 rows on 5 nodes, so 5 M rows/s would need verdicts in 16 ms. And one statement can be larger. |
| Shards report the time of their cold reads | Not built. A starved or uncompiled shard is as slow as a cold one, and the leader cannot tell feeds apart within an extent. The writer sees losers and lateness in the ledger. |
| Charge every feed its share of a late round's losers | A lone feed with 1% of resends would pay for the whole of an overload. A feed rests only if a quarter of its rows lost. |

## The start

A large cluster began with 10,000 keys a node, which was chosen for 150 nodes on one machine. On 600 machines that is 1.2 M rows, and cold
verdicts took 1.2 to 2.5 s, so by arithmetic it held the first seconds under 1 M rows/s. The floor now follows the heap, up to 40,000 keys:
still fewer than a node judges cold in 5 s. Memory only stands in for "this node has a machine of its own". The ceiling rose from 16 to 32 M
rows, so that 25 M rows/s may take 1.3 s for their verdicts.

## What it costs

A feed whose last statements were new keys is trusted. If it turns to cold ones, up to eight pieces are under way before it slows down.
