# The path of a small statement

On a quiet day, 200 feeds send some 900 statements a second, of 15 rows on average. In 0.7.0 each took 16 ms, and five nodes used 4.6 cores.
PostgreSQL with two synchronous standbys needs 3 ms and 2 cores. The profile was flat, and the nodes' threads went to sleep 45,000 times a second.
So the number of hand-overs had to fall, and not the cost of any one of them. This entry covers the way to the disks, and back to the client.

## The trace

One COPY through a node that holds one of the three copies. Each arrow wakes a thread that was asleep.

| Step | 0.7.0 | Now |
|---|---|---|
| `COPY` arrives, and is asked for its rows | → socket → session → socket | → socket → session |
| The rows arrive | → socket → session → writer | The same |
| The wait for company | A beat of 16 ms, or a linger of 8, for over 10 rows | None, unless several appends are under way |
| The append leaves | → link, → own log | → own log |
| Each of two other holders | → link → log, sync, → link | → link → log, sync |
| Their answers | → link, twice, → writer | → link, twice. The thread with the last answer runs the writer. |
| The report leaves | → sequencer's loop → control | → the thread that reads its keys |
| Numbers and verdicts | Two or three ledger entries in turn, with keys and verdicts between them | One entry |
| The news | → writer, → the ledger's loop for a timeout, → session → socket | The thread that applies the entry runs the writer, → session |
| Wake-ups outside the ledger and judging | 23 | 14 |

That is also where 11 of the 16 ms came from. 0.6.0 answered after the first entry. 0.7.0 also awaited the next round, its keys, its verdicts and the entry that commits them.

## The roofline

On this virtual machine, writing 1 kB and syncing it takes 0.27 ms and three sleeps. With `O_DSYNC`, `O_DIRECT` or both it takes 0.26 to 0.30 ms, and three sleeps too.
A file that grows takes 0.37. A test program used 0.11 to 0.13 ms of CPU for each. So no other way to sync was built.

A COPY needs two trips to its client, one to the holders with a sync, one for the verdicts, and one to the voters with a sync. At 0.05 ms a message that is about 1.1 ms.
Its three syncs of the log are 0.3 cores on the quiet day, unless statements wait for each other. With one for each node every 5 ms, few meet by chance.

## What was built

- **A frame is written by the thread that has it** (`Outlet`), for links and for SQL clients. If another write is in the way, or the socket is full, it queues for the connection's thread as before.
  So a busy connection still gathers frames, and no thread waits for a slow peer. Up to 8,000 bytes go this way under TLS too, which every cluster off loopback uses.
- **One alarm serves all of a link's calls** (`OpenCalls`), and a loop is woken for a timer only if that is its earliest. A timeout that is set and canceled now wakes nobody.
- **Light loops** (`Host.lightLoop`). If a loop never waits and is idle, the thread that gives it a task runs that too, after its own work.
  The state is still touched by one thread at a time, so neither the protocol's code nor the simulator knows of it. After 1 ms the loop's own thread takes over, and keeps it for ten times as long.
  So heavy work spreads over the cores, and the thread that carries heartbeats gives at most a tenth of its time to a loop's long tasks. Large clusters rank their threads, and do without.
- **No beat, and no linger** up to 16 nodes. Statements gather only behind appends that are under way. The rules that guessed which feed could wait are gone.

## Each by itself

Three nodes on four cores of a busy machine, 187 statements a second, one run each, 15 s after a cold start. The counts hold, but the cores and times are rough. Each row adds to the one above.

| Build | Sleeps a second: sockets, sessions, writer, links, logs | `control` | All threads | Cores without compilers | p50, ms |
|---|---|---|---|---|---|
| Before | 5,985 | 2,969 | 21,287 | 1.50 | 12.7 |
| Direct writes, and one alarm for calls | 4,725 | 1,682 | 19,399 | 1.38 | 10.0 |
| Quiet timers, and the writer as a light loop | 4,710 | 1,716 | 19,598 | 1.39 | 11.0 |
| No beat | 4,771 | 1,679 | 19,323 | 1.36 | 10.8 |
| One entry for a round, with the sequencer, the ledger and judging as light loops | 4,053 | 1,426 | 10,874 | 1.23 | 6.4 |

A light writer alone saved 140 sleeps, which is within the noise. It pays once the threads before and after it are light too: the writer's own went from 818 to 234.
The beat is off at this rate, so the fourth row shows only that nothing was lost. I had expected it to be the larger part of the quiet day's 16 ms. It could not be:
three statements in four there have at most 10 rows, and each of those took the held ones along. In the simulator, with batches of 50 rows, ending the beat raised the entries from under 100 a second to 405, until the leader batched by itself.

## All together

Commits bb86c112 and 1e929280, which also has the one entry for a round, in turn on an idle 32-core machine. The four loads ran side by side, each on five cold nodes and 8 cores, and shared one disk.
The host was busy during the first pair. Every answer that was checked was right.

```sh
./winnow bench --keys venue --rows 400M --linger 200 --batch 1000 --rate 15k --readers 0 --poll 250 --seconds 60  # a quiet day
./winnow bench --keys venue --rows 400M --linger 200 --batch 200 --rate 100k --feeds 48 --seconds 35              # awaited batches
./winnow bench --keys venue --rows 400M --linger 200 --batch 1000 --rate 300k --seconds 35                        # a burst
./winnow bench lookups --rows 1M --connections 64 --seconds 15
```

| | Aim | 0.7.0 | Now |
|---|---|---|---|
| The quiet day's last quarter: p50, ms | 5 | 25.6, 18.3, 19.3 | 10.4, 5.7, 8.2 |
| Its p99 | 20 | 52, 41, 42 | 30, 20, 24 |
| Cores, over the whole run | 2.3 | 4.9, 5.1, 5.2 | 4.8, 4.7, 4.9 |
| Awaited batches, thousand rows/s | 100 | 50, 60, 58 | 67, 75, 72 |
| The burst | 300 | 194, 214, 209 | 210, 229, 217 |
| Look-ups, thousand a second | | 6.2, 8.2, 8.1 | 7.8, 9.7, 9.1 |

**No aim was met, and the CPU hardly fell.** My guess that fewer wake-ups would halve it was wrong. Quicker answers mean more appends and rounds, and the leader received more messages than before.
The nodes are also still cold: their compilers worked for 9 to 12 s of the quiet day's last 15. One run of 200 s, on four cores of a busy machine, took 6.6 ms against 17.3, on about 2.2 cores for both.
The next steps are fewer appends and rounds for each statement, which costs time, and code that is compiled before the load comes.

## What was not built

| Idea | Why not |
|---|---|
| A session's thread runs the writer | It saves one wake-up in 14. But a canceled statement interrupts that thread, and the writer's tasks would be charged to its query. |
| Sessions on the socket's thread | It saves three, and still [needs a private part of the JDK](fixed-costs.md#each-by-itself). |
| A link's thread syncs the log | A slow disk would then look like a dead node. |
| One journal for all of a holder's logs, with one sync | At 600 syncs a second of 0.3 ms, few overlap, and every row would be written once more. |
| Only the quick compiler | One run took 2.5 cores, against 1.8 and 0.6 for the compilers. |

## Look-ups

At 23,000 a second on three nodes, two thirds of the CPU is on the sessions' threads: reading the row 17%, writing the answer 8%, resuming the virtual thread about 6%, and binding and placing the plan 6%.
Sockets, links and the index's threads have the other third. They gain from direct writes, and their race is a light loop, but hand-overs are not what holds them below PostgreSQL.
