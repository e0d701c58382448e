# The promise check

## The problem

The five promises are about what clients see, so the proof must not lean on the server's own
bookkeeping. It also has to run on a 2-core build machine, without root, in about two minutes.

## What to compare against

| Option | Verdict |
|---|---|
| Search for a legal order, as a linearizability checker does | Not needed. The cluster publishes its order (`_seq`), and a claimed order can be checked in one pass. |
| Compare totals at the end | Misses everything transient: a stale live set or a retried scan is wrong for one read only. |
| Take the final raw order, derive all else, and replay every read against it | Chosen. |

The order is the only thing taken on trust, and it is itself checked against the clients' clock.
Each row names its statement and line, and its other values are a hash of those, so the history
keeps 4 bytes a row and a digest for each read. Exact resends of whole statements are kept in,
although they make rows ambiguous, because they are what feeds really do: the checker counts copies
of a line instead of identifying them.

One trap: an answer with no rows carries no `watermark()`. Such a read is checked at the watermark
that its connection saw just before, which is sound because rows are only ever added.

## How to cause faults

| Option | Verdict |
|---|---|
| Network namespaces and packet filters | Needs root, and nodes off loopback. Not built. |
| A proxy that nodes are told about through `--advertise` | The proxy cannot tell which node is calling, so no one-way or partial cuts. Not built. |
| libfaketime, a FUSE disk | Two more things to install, for one fault each. Not built. |
| One preloaded library | Chosen: 180 lines of C. |

The library redirects `connect` to a proxy from a source address that encodes the caller and the
wanted port, fails or delays writes and syncs, shifts the wall clock, and journals each file's synced
length, which gives a power loss on real processes. Nodes are started by the ordinary
`winnow cluster` commands and know nothing of it.

Its limits: the power loss only shortens files, and a cut holds bytes in a proxy, so the nodes' TCP
stacks see a full window where a real cut would show retransmissions.

## Can it fail?

Twenty unit tests spoil an honest history, each in one way. `scripts/planted.sh` plants real bugs:

| Planted bug | Its own test | `winnow promises` on real processes |
|---|---|---|
| Acknowledging before fsync | fails | `THE_TABLE_CAN_BE_READ`, after a power loss of all nodes |
| Trusting the fingerprint | fails | `FIRST_ROW_WINS` and `READS_MATCH_THEIR_WATERMARK` |
| Scanning with a stale live set | fails | `READS_MATCH_THEIR_WATERMARK` |
| A restored voter voting at once | fails | `THE_TABLE_CAN_BE_READ`; the same options pass without the patch |
| Reading a missing set as empty | fails | not tried |
| Counting a retried scan twice | fails | not tried |

Two of these taught something.

- The script first accepted any broken promise. The fsync bug was then "caught" as a failure to
  recover, while a race in `cluster start` was giving that same verdict to sound code. Each entry
  now names the promise that must break.
- The restored voter got past two versions of its fault. Letting it hear only the stale minority did
  nothing, because it waits for everyone during the grace period. Letting it hear both sides did
  nothing either in 150 s of tries. It was caught once it could hear the current voters for 100 to
  500 ms, long enough to finish asking, and then only the stale ones.

## What it found

No run of unpatched code lost a row or gave a wrong answer. All findings were about staying alive.

| Fault | Finding |
|---|---|
| A disk full for 5 s | The node got no key ranges back, and the cluster did not count as settled for two minutes. |
| Draining a node | It was never retired while a feed stayed connected to it. |
| Wiping a node that was just being made a voter | No other change of voters could start for 135 s. |
| Two full disks, then a drain | Both voters were silently stuck for 60 s, the drain removed a healthy one, and the watermark stood for 50 s. The check had no rule for a stall while a fault was being applied, and gained one. |
| A leader cut off from 4 of its 6 peers | It went on leading, and the watermark stood for 8.8 s. |
| A node that reaches a majority but not the leader | Its writes fail for as long as the cut lasts. |
| Starting nodes side by side | `cluster start` read a half-written pid file. |

## Figures

5 nodes on 12 cores, 20,000 rows/s, one run. No read on a spared node failed.

| One node | Watermark stood still |
|---|---|
| follower killed, paused | 0.12 s, 0.18 s |
| leader killed, paused | 1.17 s, 0.97 s |
| leader that hears nothing | 1.00 s |

With 4 of 9 nodes killed, paused, split off or muted, the leader among them, it stood for 0.69 to
0.93 s. After a power loss of all 9 on 6 busy cores, service was back 18 s after they were started.

## The check of the release

The documented promises were listed afresh and compared with the check. It gained binary COPY, pipelines without
BEGIN, JSON uploads, HTTP queries, cursors, joins, top-N and large groupings, and two rules: `57P03` stores nothing,
and an answered HTTP write is readable. What is still uncovered is listed in `docs/testing/promises.md`.

No judged run lost or invented a row, or gave a wrong answer. Six broke `THE_CLUSTER_RECOVERS`, which ends a run's
faults. Runs shared one busy machine, at 10,000 nominal rows/s unless stated. "Stall" is the longest in the table of faults
while a majority was left; brackets give the longest of all.

| Run | Commit | Nodes, cores | Faults | Rows | Result | Stall, s |
|---|---|---|---|---|---|---|
| 1 | d1f0686 | 5, 7 | 43 random, 50,000 rows/s; ended at 19 of 30 minutes | 35.2 M | **Broken** (A) | 5.1 (20.9) |
| 2 | d1f0686 | 5, 7 | 33 wipes of two nodes, 150,000 rows/s, full fingerprints | 42.8 M | Passed | 0.35 (0.55) |
| 3 | bd78911 | 3, 8 | kill, isolate, no majority, pause; 20,000 rows/s | 1.3 M | Passed | 0.56 (8.8) |
| 4 | bd78911 | 5, 9 | all 25, 20,000 rows/s | 5.6 M | Passed | 1.3 (12.6) |
| 5 | bd78911 | 5, 9 | 4 kills, clock jumps and slow disks, 60,000 rows/s | 1.2 M | Passed | 0.19 (0.26) |
| 6 | bd78911 | 5, 9 | 10 kills and clock jumps, 150,000 rows/s | 6.6 M | Passed | 0.11 (0.40) |
| 7 | fec5280 | 3, 2 | the short form | 0.6 M | Passed | 1.2 (12.2) |
| 8 | fec5280 | 3, 2 | the first 17 of 25 | 5.1 M | **Broken** (B) | 1.6 (7.5) |
| 9 | fec5280 | 5, 4 | the first 10, seed 344084918 | 2.7 M | **Broken** (C) | 1.7 |
| 10 | fec5280 | 7, 4 | the first 10, seed 741144088 | 3.5 M | **Broken** (C) | 2.2 |
| 11 | fec5280 | 9, 5 | all 25 | 8.3 M | Passed | 1.9 (26.6) |
| 12 | 129e666 | 5, 4 | 4 wipes aimed at a repair | 1.0 M | Passed | 0.36 (0.73) |
| 13 | 129e666 | 5, 4 | all 25 | 5.1 M | Passed | 1.8 (15.6) |
| 14 | 129e666 | 7, 4 | wipe, restore | 2.4 M | **Broken** (D) | 0.29 (1.6) |
| 15 | cafe21f | 5, 4 | run 9's seed: the first 11; the wipe healed in 1.9 s | 3.9 M | **Broken** (D) | 2.4 (2.5) |
| 16 | cafe21f | 7, 4 | run 10's seed: 20 applied | | Stopped unfinished; the wipe and 18 others healed, rows not judged | |
| 17 | cafe21f and the fix of D | 3, 2 | restore, and the last 8, aimed at a repair | | All 9 healed; stopped before its rows were judged | 2.8 (28.3) |

**A. Key shards took over two minutes to rebuild. Cause removed in a2dfee5 ([batched search](batched-search.md)); see run 20.** At 35 million rows the last learner caught up 129 s after the
fault was lifted, and healing had slowed all along: 24, 55, 71, 122 s. Raw rows had their copies. The run had drawn
18-bit fingerprints, with which each insert meets more false matches as the shard grows. Run 2 had the same seed and
full fingerprints, and healed in at most 13.4 s up to 43 million rows. So the test setting is the likely cause, but run 2
also had other faults and another rate.

**B. Repair of many tiny segments on 2 cores. Worked on in [repair speed](repair-speed.md).** A wiped node steadily gained 8 segments a second, and still lacked
181 of 1,215 at the limit. Three nodes and the clients shared the cores with the slow query below.

**C. A new voter that died held up every change of voters. Fixed in 129e666.** This is the 135 s finding above, which
was still there. Ratis looks at a newcomer's timeout only when one of its appends succeeds, or after an idle second. Under
load neither happens, so 5 nodes ran on 3 voters until the feeds stopped. Now a failed append prompts the look too. In run 12
all four wipes hit that window, and each change was given up within 6 s.

**D. The check's own mistake. Fixed.** A restore aimed at a repair copied the folder, wiped the node, and put the copy
back. That is a retired member's folder, which is not promised to work, and the member that replaced it was gone for good. The
copy is now taken after the wipe. One oddity remains: `docs/internals/ledger.md` says that such a node exits, but while it is
still a voter and nobody can replace it, it stayed and served. Its answers were right, and since c952367 it refuses clients.

### Against the targets

With one node killed or paused, the watermark stood for at most 0.29 s for a follower and 1.39 s for the leader, and
no read failed elsewhere. Partial partitions stalled it for up to 2.4 s. Under other faults, reads on spared nodes did fail, at most
33 in one fault. Two causes are known:

- `SELECT ..., _differs FROM excluded.t ORDER BY _seq DESC LIMIT 20` takes 6 s at 6.6 million raw rows, and on few cores
  passes the clients' 20 s. It seems to fetch every loser's winner before the limit. Slow reads that the next fault
  kills are also counted against the one before.
- A GROUP BY fails with `57P03`, "the node is still starting", on a healthy node while another one starts. It
  was seen with `exchange.minRows=1000`.

In run 4 two reads failed around one follower's power loss. Its history was not kept, so their cause is unknown. [Failed reads](failed-reads.md) follows all of these up.

## The check after 0.1.0

Totals in segments, summaries of the tail, packed logs, a batched key search, parallel COPY and balancing came in together. The
check gained sums with filters and ranges of `_seq` (half without the cache), top groups, `--ids hex` and `long`, the order of
a statement's lines, and draws of `balance.leastRows`, `query.fewGroups` and `read.smallRows`. Four bugs were planted by hand in
a copy, to see that this can fail:

| Planted bug | Broken |
|---|---|
| Totals ignore `=` on text | `READS_MATCH_THEIR_WATERMARK`, 22 times |
| Totals of a segment that the watermark cuts | The same, 22 times |
| The tail's filter lacks a window's last 200 rows | The same, once in 47 s |
| Parallel COPY delivers out of order | `EARLIER_WRITES_COME_FIRST`, 79 times, by the new rule on lines |

The aim at a freeze was often a miss: spare logs wait in `drafts/` too, and ended the wait at once. It skips them since ff4cd1c.

| Run | Commit | Nodes, cores | Options | Rows | Result | Stall, s |
|---|---|---|---|---|---|---|
| 18 | 6ae0fd7 | 3, 8 shared | seed 3, one kill | 0.03 M | Passed | 0.18 |
| 19 | 6ae0fd7 | 3, 8 shared | seed 12, long ids, 4 faults | 0.6 M | Passed | 0.38 (9.0) |
| 20 | 6ae0fd7 | 5 to 7, 8 | seed 1, 50,000 rows/s, 70 random faults; ended at 24 of 30 minutes | 25.7 M | **Broken** (E) | 2.1 (14.9) |
| 21 | 8dd51e6 | 3, 8 shared | seed 8, hex ids, 6 faults | 0.6 M | Passed | 1.2 |
| 22 | 7741bd5 | 3, 8 shared | seed 1, long ids, 7 faults aimed at a freeze | 0.4 M | Passed | 0.77 (10.1) |
| 23 | 7243b64 | 7, 8 | seed 1, 50,000 rows/s, 150 s of kills, pauses, cuts and resets | 4.8 M | Passed | 0.74 |
| 24 | 7243b64 | 7, 8 | the same, with Netty's pooled allocator | 2.4 M | **Broken** (F) | 0.97 |
| 25 | 7243b64 | 7, 8 | the same again, under `setsid` | 5.0 M | Passed | 0.87 |

Run 20 repeats run 1, whose seed was not kept. Seed 1 is the first that draws 18-bit fingerprints, and it also draws a 1 MB key index:

```sh
./winnow promises --nodes 5 --rate 50000 --seconds 1800 --seed 1 --set balance.leastRows=1000 --keep
```

It lost no row, and none of its 275,819 reads gave a wrong answer. Healing took at most 41 s, and 39 s after three of seven nodes were wiped at
about 24 million rows. That does not yet prove A closed, since run 1 failed at 35 million: with 8 cores the clients send smaller
statements, and reached only 17,000 rows a second. Run 26 is the first that lasted 30 minutes.

With a majority left, six reads failed on spared nodes. Three were in flight on a node that the next fault killed, which also explains the
run's one `MISSED TARGET`. The other three were on the node of finding E.

**E. A leader ran out of direct memory, and stopped. Bounded in 78bbd21; see run 26.** It had run for 171 s and led for 8, and three killed voters had just come back.
A frame for the ledger's feed found all 155 MB taken. The others served on. The survivors' direct memory rose with their age: 27 MB after 43 s,
42 after 64 s, and 58 after 143 s. Netty's adaptive allocator caches chunks for each event loop's thread
([netty#17166](https://github.com/netty/netty/pull/17166)), and every loop of a node is one.

| Allocator | Direct memory of a node after a minute or more, in runs 23 and 25 |
|---|---|
| Adaptive | 44 to 72 MB, and creeping up |
| `-Dio.netty.allocator.type=pooled -Dio.netty.allocator.numDirectArenas=2` | 13 to 17 MB, and flat |

So that cache took a third or more of the limit. What took the rest is not known, as the failure was not reproduced. A link may queue 96 MB, answers
have no limit, and nothing bounds a node's sum. Repair has fetched fewer extents at once since 2577f25.

**F. Not the product's.** The shell that had started the run in the background ended while a node was paused, and the machine killed that
node. It did the same to a stopped `sleep`. Start a background run with `setsid`.

### Beside the history

Throwaway scripts compared answers with PostgreSQL 15's, on commits from 6ae0fd7 to 7741bd5. The table had 145,000 rows and 20 columns, with NULLs, extreme
values, strays, added columns and seven styles of key, in segments and a tail. Reads were at old watermarks too. No answer differed in 13,509
queries that aimed at totals and summaries, nor in 1,268 top groups, windows, joins and deep offsets. Of 24 files of awkward CSV and text, 20 loaded
alike, and both servers refused the other four. Reading the totals, the key search, catch-up, balancing and the log's packing showed no way to a wrong row.

### Changes to existing tests

| Change | Verdict |
|---|---|
| bcbebf6 copies a disk only after its wipe | Right, but narrower. The restore now strikes 2 s or more into the repair, not within 0.5 s. No real process meets a retired member's folder any more; `RaftLedgerTest` covers a retired voter. |
| `PlannerTest` drops two refusals that became features | Each was replaced by another refusal. As strict. |
| `ExtentLogTest` sizes a read by unpacked bytes | It follows the new contract, with the same expected row. As strict. |
| `ReadTest` counts a column, and `Stage` sets `read.smallRows` | The same assertions, and both ways of placing are taken. As strict. |
| `SuccessionTest` passes `impatient = false` | The old behaviour, and a new test has both. As strict. |
| `CopyTest`, `KeyIndexTest`, `SegmentTest`, `LoneNode`, `DoctoredHistoryTest` | Helpers and signatures only. |
| The simulator draws `balance.leastRows` | Wider, but an old seed no longer replays its old run. |
| Two planted patches were refreshed | The same bugs. The fingerprint's is now planted only where one key nominates a block. |

## The check of 0.2.0

All runs are of d72ddbc, each on cores of its own, and none was repeated. Run 26 has the command, seed and cores of run 20. The others
apply each fault once at `--rate 10000`. Run 31 has the seed that met the dead link in [failed reads](failed-reads.md).

| Run | Nodes, cores | Options | Rows | Reads | Result | Stall, s | Longest healing, s |
|---|---|---|---|---|---|---|---|
| 26 | 5 to 7, 8 | seed 1, 50,000 rows/s, 83 random faults in 30 minutes | 31.7 M | 334,171 | Passed | 2.1 (12.8) | 49.9 |
| 27 | 3, 2 | seed 184275040 | 6.1 M | 20,617 | Passed | 1.4 (19.8) | 63.6 |
| 28 | 9, 4 | seed 675470432 | 7.7 M | 68,003 | Passed | 1.7 (20.5) | 79.9 |
| 29 | 5, 4 | seed 137580968, long ids | 4.2 M | 23,843 | Passed | 1.3 (13.2) | 31.9 |
| 30 | 7, 4 | seed 969293026 | 4.9 M | 35,929 | Passed | 1.4 (17.0) | 19.9 |
| 31 | 3, 2 | seed 31337 | 4.3 M | 14,326 | Passed | 1.5 (29.6) | 22.8 |

No run printed `MISSED TARGET`, and no call failed outside a fault. No node's log has a broken invariant or an `OutOfMemoryError`.
The logs were searched because the check itself would miss a node that stops during `chaos`.

- **E did not come back.** It had struck once, at 24 minutes, so one clean run is modest evidence.
- **A is still not tested at its size.** Run 26 reached 31.7 million rows, not 35. Healing did not grow as in run 1: the last wipe,
  two minutes before the end, healed in 18.3 s.
- With a majority left, three reads failed on spared nodes. Two, in run 26, were in flight on a node that the next fault killed. One, in run 27,
  was a GROUP BY over 2 million rows that passed the clients' 20 s while two nodes joined and a third was repaired, all on 2 cores.
- The slowest healing in runs 27 and 28 followed that same fault, `grow` aimed at a repair.

### On separate machines

These were run apart from the check above, with `--url`, and their figures are as reported. 3,000 simulator seeds passed too.

| Commit | Cluster | Faults | Rows | Result | Longest stall, s |
|---|---|---|---|---|---|
| d72ddbc | 5 machines of 4 cores, TLS; 250 s at 40,000 rows/s, seed 736532391, `extent.rows=40000` | Power loss of the founder, of two nodes, and four times of all five (once 9 s after a restart); a 2 to 3 partition; a wiped disk | 7,252,225 | Passed, and `winnow verify` agrees | 7.74 |
| 4cac4cf | 600 nodes, beside 1.5 M rows/s | The leader killed, then three more | 4.9 M | Passed | 1.07 |
| b481221 | 600 nodes, beside 1.5 M rows/s; run by the authors | The leader killed, then three more | 586,793 | Passed | 0.78 |
| 1760239 | 5 machines of 2 cores, TLS; 200 s at 40,000 rows/s, seed 121095853, `extent.rows=40000`; run by the authors | Power loss of the founder, and four times of all five (once 12 s after a restart); a 2 to 3 partition; a wiped disk | 4,800,127 | Passed, and `winnow verify` agrees | 10.11 |

### Past 35 million rows

The 30-minute run that passed stopped at 31.7 million rows, short of the size at which run 1 failed. So the authors made one more run of
d72ddbc, on 20 cores: `--nodes 5 --rate 250000 --seconds 420 --seed 1 --faults wipe,delete_files,grow,shrink`, which also has 18-bit
fingerprints. It passed with 45.7 million rows and 23 faults. Healing took at most 32.6 s, and under 10 s for the last two wipes. It had more cores than run 1.

### Planted bugs

`scripts/planted.sh` ran twice in full on 2 cores, and **exited with 1 both times**. Every bug is caught by its own test, and each
of the four that have a run on real processes was caught there too, but one not reliably.

| Planted bug | First run | Second run, with two patches refreshed |
|---|---|---|
| Acknowledging before fsync; a restored voter voting | Caught by both | Caught by both |
| Counting a retried scan twice | Caught by its test | The same |
| Reading a missing set as empty | The patch applied, but had not compiled since 77f83c3 | Caught by its test |
| Trusting the fingerprint | Caught by its test. The check broke `THE_TABLE_CAN_BE_READ`, not the promise named | Caught by both, as `FIRST_ROW_WINS` |
| A stale live set | Caught by both | Caught by its test. **Missed** on real processes |

The fingerprint's patch trusted it only where one key nominated a block. That depends on how a copy batches its rounds, so the copies
disagreed, and the cluster's own alarm refused the table before the check could judge a verdict. The patch now makes equal fingerprints
equal keys throughout the search. The promise that must break and the options are unchanged. Both refreshed patches were also caught once when run alone.

The stale live set needs a holder that has numbered a round but not yet applied its losers. To learn the odds, exactly three more runs were
made on 4 cores: caught, missed, caught. That is three of five in all, so three faults are too few for this race. The entry was left as it
is. A longer run should do better, and was not tried.

### Changes to existing tests, read again

| Change | Verdict |
|---|---|
| `PlannerTest`'s three refusals | Recursion, `array_agg` and `WITH TIES` became features, which the oracle's queries cover. Each case now names something that is still refused, with the same two assertions. As strict. |
| `ExtentLogTest.aReadCanBeSizedByBytes` | The budget is 2.5 blocks of unpacked bytes, and the expected row is the same. As strict. |
| `CopyTest`'s helper | It reads through `readAll`, and still compares all rows in order. As strict. |
| `SegmentTest` | Two assertions more. The vector loops now run only once compiled, and the test waits up to 5 s for that, silently. Two wrong loops, planted on 2 cores, failed 6 and 3 of its 16 tests. As strict here, but a very slow machine would skip those loops unnoticed. |
| `Stage`, `ReadTest` | `read.smallRows=500` takes both ways of placing. The relays' test counts a column that is never NULL, against the same total. As strict. |
| `SuccessionTest` | The old cases keep the old behaviour, and a new one has both. As strict. |
| `LinkTest` | A new argument with the real limits, and the same assertions. As strict. |
| The aim at a freeze | Stricter: spare logs no longer end the wait. None of 51 such aims ran out of patience. A download, or a file that is being deleted, still counts as a freeze. |

### The manual

`docs/testing/promises.md` now maps the five promises to the rules, and says where the rules are narrower than it had claimed. Healing gets two
minutes for each of three steps. Refusals are judged only when a majority is killed. A retryable error breaks nothing, even without
a fault.

## The check after 0.2.0

Since 0.2.0 came a bound on received messages, write-behind, a lease on the catalog, sieves, a shared cache and reads along the grid.
The lease promises something that no rule checked, and Kafka and the commands for files had never run in a recorded history. So the check gained
`--catalog`, `--files` and `--kafka`, and now reads the nodes' logs for stops during a fault.

For the catalog, a general history of concurrent definitions would need a search for a legal order, and a statement that timed out may take effect
at any later time. Instead one client makes all changes to a name, and gives the name up at its first failure. Each outcome is then known
exactly. Two bugs were planted by hand, each run once with `--nodes 5 --rate 1000 --seed 11 --hold 8 --catalog --faults lag,pause,lag --aim follower`:

| Planted bug | `CHANGES_ARE_OBEYED` broke |
|---|---|
| A change is acknowledged without waiting | Once in 1,223 statements: an INSERT after REVOKE |
| The lease lasts 1 s | Once in 1,044: an INSERT into the table that had been replaced |

One catch each is thin, so neither is in `scripts/planted.sh`. Nodes usually apply a change before the next write arrives.

### Runs

The server is that of 28f001a unless another is named. The machine's load average was 35 to 135 on 32 cores, and runs at times shared their cores, so the
times are not benchmarks. Data was in memory, except in run 39. No run was repeated. The stall is the longest with a majority left, and then the longest of all.

| Run | Nodes, cores | Options | Faults | Rows | Reads | Result | Stall, s |
|---|---|---|---|---|---|---|---|
| 32 | 5, 3 | `--rate 10000 --seed 3201`, 18-bit fingerprints, a 1 MB index | All 26 | 7.8 M | 38,747 | Passed | 2.7 (16.5) |
| 33 | 14, 5 | `--memory 500m --rate 5000 --seed 3302 --ids hex`, `judge.directNodes=4`, `read.directNodes=3` | 17 kinds | 2.9 M | 32,067 | Passed; one `MISSED TARGET` | 5.1 (44.3) |
| 34 | 3, 8 | `--rate 2000 --seed 3403 --catalog --files --kafka` | Pause, kill, lag | 0.6 M | 4,751 | Passed | 0.64 |
| 35 | 5, 4 | `--url --seconds 130 --rate 60000 --seed 3504 --ids hex` | The upgrade | 4.7 M | 10,567 | Passed | (7.6) |
| 36 | 5, 4 | `--rate 3000 --seed 3605 --seconds 480 --ids long --catalog --files --kafka` | 30 of 13 kinds | 4.4 M | 25,392 | Passed | 5.4 (14.9) |
| 37 | 4, 4 | `--url --seconds 150 --rate 3000 --seed 3707 --catalog`, with secrets and zones | 224 pauses of 15 ms to 1.2 s | 1.3 M | 8,619 | Passed | 0.80 |
| 38 | 3, 4 | `--rate 3000 --seed 3808 --seconds 360 --hold 6 --catalog`, 14-bit fingerprints, a 1 MB index | 21 of 9 kinds | 2.7 M | 13,247 | Passed | 0.82 (13.3) |
| 39 | 3, 4 | `--rate 60000 --seed 3909 --seconds 330 --ids hex`, `extent.rows=300000`, a 1 MB index, on the disk | 17 of 8 kinds, all of disks | 9.7 M | 11,945 | Passed | 1.4 (11.8) |
| 40 | 5, 4 | `--rate 3000 --seed 3605 --seconds 150 --ids long --faults pause --victims minority --aim follower` | 20 | 0.8 M | 8,843 | Passed | 1.14 |
| 41 | 5, 4 | The same, on 0.2.0 | 20 | 0.8 M | 8,834 | Passed | 1.03 |
| 42 | 20, 8 | `--memory 450m --rate 4000 --seed 4212 --catalog`, routed as run 33 | 11 kinds | 1.1 M | 74,122 | Passed | 0.94 (12.0) |
| 43 | 7, 4 | ad84d85: `--memory 700m --rate 4000 --seed 4310 --seconds 330 --catalog --files --kafka` | 7 kinds | 2.9 M | 20,917 | **Broken** (I) | 2.1 (20.9) |
| 44 | 5, 4 | ad84d85: `--url --seconds 130 --rate 60000 --seed 4411 --ids long`, 24-bit fingerprints | The upgrade | 3.8 M | 7,795 | Passed | (12.5) |
| 45 | 3, 4 | ad84d85: `--rate 1000 --seed 4513 --hold 12 --catalog --files --kafka`, with the rule as changed after run 43 | Power loss of all | 0.06 M | 305 | Passed | (17.8) |
| 46 | 5, 8 | d53d252: `--rate 10000 --seed 4614 --ids long --catalog --files --kafka` | 5 kinds | 0.9 M | 12,227 | Passed | 0.85 |

Run 42 has 20 nodes because fewer, with five copies, have no fixed groups of holders to choose among.

In the upgrade, 0.2.0 took the first minute of the history and a backup. All nodes were then killed under load, and started with the new version. In runs 35 and 44, the 2.8 and 2.7 million raw
rows below an old watermark had the same SHA-256 before and after, verdicts included, and no node logged a damaged file. The new version extended the old backup, and restored it.

### Findings

G and H came from scripts beside the history. No finding breaks one of the five promises.

**G. Nodes that joined at once retired every holder of some rows. Fixed in ad84d85.** In run 33 two starting nodes logged a `NoSuchElementException`, which
showed that the guard for last holders ran on the proposer's own state. So six nodes with `--tolerate 1` were stopped, and the three holders of an extent
came back with empty folders before the voters did. Each join passed the guard, and all were committed. The intact folders were then refused as retired, and the rows were
gone for good. A first try had missed, as voters held its extent. With the fix, the same script left one holder, whose folder brought the rows back.
`LastCopiesTest` keeps its cases, and now applies each command after encoding it. It is as strict.

**H. A change that IF EXISTS skipped did not outlast the lease. Fixed in ad84d85.** Two connections dropped one role a few milliseconds apart, while the
role's own node was paused. Its next INSERT was sent when the second was answered:

| The DROP that was waited for | INSERTs accepted before | After the fix |
|---|---|---|
| Dropped the role | 0 of 185 | 0 of 170 |
| Was skipped | 32 of 115 | 0 of 130 |

**I. The commands for files fail at once if no node answers when they start.** In run 43, three loads and three exports ended with a refused connection
while all seven nodes were without power. That broke `ERRORS_SAY_WHETHER_TO_RETRY`, and no other rule. The code means to do it, so that a wrong URL
is told at once, but the manual spoke only of 60 s of retries. One load had run for 6 s, as long as whole loads took on those cores. It too can only have been making its first
connection, since every later one retries. The new rule was wrong, and run 43 was not repeated.

The first correction excused any failure to connect while every node may be down. That was too loose, as it also excused a command that gave up halfway.
The second excused only a command to which no node had sent a byte, and run 47 broke it with a load that ended within about 0.1 s of a power loss. By the code,
it was in its first login. The check now counts the driver's tries to connect, and excuses only
a refused connection that was the command's one try. These runs have the options
`--nodes 3 --rate 1000 --seed 4715 --aim leader --faults kill_all,power_loss_all,kill_all,power_loss_all --files`, and each ran beside a copy whose commands give up after 1 s.

| Run | The rule | Result | With the planted bug |
|---|---|---|---|
| 47 | No byte received | **Broken** once; 20 failures excused | Broken once |
| 48 | None excused, by a mistake in editing the check | **Broken** 21 times | Broken 26 times |
| 49 | One try to connect | Passed; 14 failures excused | Broken twice, by loads that gave up halfway; 22 excused |

**J. A command does not retry if its node dies just after its first login. Open.** One load of run 48 ended with an I/O error at the moment of a kill. By the code, its first
`SET TIME ZONE` is outside the retries, so this can happen with other nodes up too. No row has been sent by then. The check does not excuse it.

### Late, but not wrong

- In run 36, two paused followers stalled the watermark and writes for 4.4 s. Runs 40 and 41 tried to bring that back, and could not. A guess that was not
  tested: a shard's 64 requests for overdue slices were all waiting for the paused holders.
- In run 36 too, with the leader and one more node muted, the election took 4.3 s, and six reads failed on the other nodes. The cause is unknown.
- In run 33, 14 cold nodes on 5 cores stalled for 2.13 s when the leader was killed. After four were wiped, leaders changed several times, and healing took 76 s.

## The check of 0.3.0

The checker wrote none of the code. Runs are of e6a75d1 unless another commit is named, and none was repeated. Data was in memory, except in run 52.
Runs 51 and 52 shared their cores with scripts, and the machine's load average reached 70. Run 50 has the command of runs 20 and 26.

| Run | Nodes, cores | Options | Faults | Rows | Reads | Result | Stall, s | Longest healing, s |
|---|---|---|---|---|---|---|---|---|
| 50 | 4 to 7, 8 | `--rate 50000 --seconds 1800 --seed 1 --set balance.leastRows=1000` | 67 random; ended at 29 minutes | 30.8 M | 285,599 | **Broken** (K) | 6.9 (16.1) | 62.8, and K |
| 51 | 5 to 7, 4 | `--rate 3000 --seed 5101 --ids long --catalog --files --kafka` | All 26 | 6.6 M | 38,544 | Passed | 1.44 (22.2) | 56.6 |
| 52 | 3, 4 | `--rate 60000 --seed 5102 --seconds 300 --ids hex`, `extent.rows=300000`, on the disk | 11 of 9 kinds, all of disks | 7.4 M | 8,931 | Passed | 2.4 (19.1) | 21.6 |
| 53 | 14, 8 | `--memory 500m --rate 5000 --seed 5103 --seconds 420 --ids hex`, `judge.directNodes=4`, `read.directNodes=3` | 18 kinds | 2.8 M | 119,367 | Passed | 1.7 (15.7) | 13.1 |
| 54 | 5, 4 | `--rate 3000 --seed 5104 --hold 20 --aim leader --files` | No majority, kill of all, power loss of all | 0.2 M | 880 | Passed; 32 first connections excused | (34.9) | 16.1 |
| 55 | 5 to 7, 8 | 1760239: `--rate 3000 --seed 5105 --ids long --catalog --files --kafka` | All 26 | 4.8 M | 94,894 | Passed | 0.97 (14.2) | 15.8 |
| 56 | 5 to 7, 8 | 1760239: as run 50, with `--seed 2`; moved to 8 other cores after 23 minutes | 66 random in 30 minutes | 31.8 M | 286,757 | Passed | 2.8 (17.7) | 42.5 |
| 57 | 5, 4 | 6e472f4: `--rate 5000 --seed 5106 --seconds 420 --hold 2 --faults pause --aim leader --victims one` | 87 | 3.5 M | 29,198 | Passed | 1.57 | 1.0 |
| 58 | 5, 4 | The same on 1760239, which lacks the fix of K | 87 | 3.5 M | 29,170 | Passed | 1.18 | 1.1 |
| 59 | 5 to 7, 8 | 6e472f4: `--rate 3000 --seed 5107 --ids long --catalog --files --kafka` | All 26 | 4.1 M | 79,174 | Passed | 1.36 (15.2) | 18.0 |
| 60 | 4 to 7, 8 | 6e472f4: as run 50 | 64 random in 30 minutes | 27.9 M | 268,024 | Passed | 2.3 (25.6) | 121.2 |

No run printed `MISSED TARGET`, and no call failed outside a fault. The simulator passed seeds 7,300,000 to 7,303,499.
Run 52 is weaker than it looks: its one `flip_bits` came before any segment existed and harmed nothing, and four aims at a freeze saw none.

**K. A leader that woke from a pause stopped itself. Fixed in 6e472f4.** The last fault of run 50 paused the leader for 5 s. On waking, it asked Ratis which followers it still reached
(`RatisServer.hasLostMajority`) at the moment that Ratis had taken the new term and not yet dropped its leader's state. Ratis asserts that the two terms are
equal (`currentTerm: expected == 44 but computed == 45`), and the node took that for a broken invariant. The other six served on, and every row and read was right.
The same call is in 0.2.0. The check named it `THE_CLUSTER_RECOVERS`, because the node stopped after the pause was lifted.

The fix catches that exception. No run shows that it works: 87 pauses did not meet the race without it either (run 58), and run 60's
30 minutes ended three faults before the one that broke run 50. It rests on the stack trace and on reading the change.

### Late, but not wrong

- In run 50, three of seven nodes had bits flipped and were killed, a second after a power loss of all had healed. The watermark stood for 6.9 s, until
  0.7 s after the first of them served again. The ledger went on committing. A guess that was not tested: some range's one surviving copy was still catching up.
- With a majority left, four reads failed on spared nodes in run 50. Each was still in flight when the next fault struck.
- In run 60, a power loss of all seven nodes during a repair took 121 s to heal, and the watermark stood for 25.6 s of that. The same fault took 47 s in run 50.
  Each of the three steps of healing has two minutes, so the run passed. The cause is unknown.
- In run 60, a follower's power loss stalled the watermark for 1.01 s, and the slowest call on a spared node took 24 s. Four reads and one write failed on spared nodes in that run, and two reads in run 56.
- In run 51, a read of an old watermark took 19 s while four of six nodes were starting again on 4 cores.

### Beside the history

The check's values have at most 120 bytes, so throwaway scripts tried the newest code. None found a wrong row or answer.

| What | How | Size |
|---|---|---|
| Packed long values | Text and bytea of 0 bytes to 1 MiB + 1, in seven styles, with NULLs, under keys of 320 to 620 bytes. All rows were compared with what was sent, and by look-ups, filters and sparse scans: after kills under load, with two of each segment's three copies damaged, after each node was wiped, after a kill of all, and after a restore. Mended copies were byte for byte alike. | 122,496 rows, 278 MB, 402 queries |
| The same after an upgrade | The first 45,117 rows and a backup came from 0.2.0, whose nodes were then killed. | 134,297 rows, 469 queries |
| The slow start | Transactions of 16 to 38 MB, of one to eight statements with new, old and clumped keys, under seven kills and two pauses aimed at a commit. Each stored a prefix in order, and no statement within 16 MiB was cut. Two of four broken ones were partly stored. A connection waited at most 1.2 s to read its own rows. | 59 transactions, 22.1 M rows, 2,174 reads |
| Last holders | On seven nodes with `--tolerate 1`, an extent's three holders were retired at once, or came back empty at once. One was spared each time. Reads were refused until its folder was back, and then whole. A first try proved less, as the cache answered its reads. | 21,100 winners |
| A command's first connection | A proxy cut it at each of its first messages. From `SET TIME ZONE` on, `load`, `export` and `backup` went on, so J is closed. A cut within the driver's login goes to the next host, and fails at once if there is none. | 23 commands |

### The rule for first connections, read again

8c9b8f4 is as strict as 4ba5146, apart from the documented case. Through the proxy, the witness counted one try for a failed first connection, with
one host or three, and 2 to 12 for a command that had got in. So a command that gives up halfway is not excused. Three edges remain:

- The excuse lasts until the fault has healed, and through all of `chaos`, although some nodes answer for part of that time. With `--url` it always holds.
- A first login that is cut is excused like a refused one.
- A cut at the driver's own `SET application_name`, with no other host left, gives an I/O error that is not excused. That errs on the strict side, and could fail a sound run.

In both commits, any failure after 60 s from a command's start counts as retryable. `docs/testing/promises.md` now says so.

## The check of 0.4.0

The checker wrote none of the server's code. Every run is listed, and none was repeated on the same code. All but one had `--rate 3000`, and shared 22 cores with builds
and other clusters, so the table gives the machine's load average. "Spared" is a copy of the build in which `Seating.SPARING_MEMBERS` is 36, because
100 nodes did not fit beside the other work.

### The new checks, on code that had the faults

| Run | Check | On 76dbbf0 |
|---|---|---|
| 61 | `fork` | `THE_CLUSTER_RECOVERS`, `THE_TABLE_CAN_BE_READ`: the ledger had lost committed entries |
| 62 | `refound` | `WATERMARKS_NEVER_FALL`, `A_MINORITY_REFUSES` and two more: a second cluster answered at watermark 0 |
| 63 | `inbound` | `A_MAJORITY_SERVES`: nothing was written for 30 s |
| 64 | `full_election`, where every write fails | Passed, so the fault was too weak |
| 66 | The same, where only writes that need a new block fail | `THE_CLUSTER_RECOVERS`: no leader 90 s after the space was freed |
| 65 | `--transactions` | `TRANSACTIONS_SHOW_WHOLE`, 212 times in 15 s |
| 67 | Three old faults on 40 nodes | Passed |

A real full disk still takes writes to Raft's preallocated log, which the first form of `full_election` did not. `--moments` had no earlier code
to fail on, so only doctored histories showed that it can, until runs 74 and 75.

Two rules changed. An `as_of` may now be lowered to the start of a round, so the rule that it is reported unchanged became three: it is never raised,
it never passes below a watermark that a live read had, and it always gives the same. And a table that takes a used name may spend one number.

### Runs

| Run | Commit | Nodes | Seed and options | Faults | Rows | Reads | Load | Result |
|---|---|---|---|---|---|---|---|---|
| 68 | deaeeff | 5 | 10851301, `--catalog --files --ids long` | The 26 older | 3.7 M | 63,264 | 10 to 440 | Passed |
| 69 | deaeeff | 42 | 777057748 | The 26 older | 4.5 M | 118,407 | 10 to 440 | Passed |
| 70 | 91c4ded | 5 | 36569896, `--catalog --transactions --moments` | All 30 | 7.2 M | 90,536 | 150 to 740 | **Broken** (L) |
| 71 | 86b4e79 | 42, spared | 827547382, `--transactions --moments` | All 30 | 6.1 M | 58,156 | 150 to 570 | Passed |
| 72 | 539a78b | 5 | 881710858, `--catalog --transactions --moments --files --ids long` | 20, then stopped | 4.5 M | 41,637 | 170 to 910 | **Broken** (L, M, N, O) |
| 73 | 539a78b | 40, spared | 131130104, `--catalog --transactions --moments --ids hex --victims minority` | 12 random | 3.7 M | 23,983 | 170 to 910 | **Broken** (P, Q) |
| 74 | 9ec687d | 5 | 332220704, `--catalog --transactions --moments --files` | 11 | 2.0 M | 34,798 | 40 to 740 | **Broken** (P, R) |
| 75 | 9ec687d | 40, spared | 120487624, as 73, at the leader | 7: `reset` and `shrink` twice | 1.0 M | 18,092 | 130 to 740 | **Broken** (P, Q, R, S) |
| 76 | 10257fe | 5 | 857967336, `--files --ids long --rate 60000` | 7 kills and pauses | 4.2 M | 30,494 | 20 to 30 | Passed, so O did not recur |
| 77 | 895efb4 | 5 | 451463398, `--catalog --transactions --moments --files --ids long` | 24, then stopped | 3.8 M | 86,592 | 3 to 180 | **Broken** (S, T) |
| 78 | 895efb4 | 40, spared | 666894693, `--transactions --moments` | 27, then stopped in `fork` | | 77,714 | 3 to 180 | **Broken** (U); its rows and reads were not judged |
| 79 | 895efb4 | 5 | 837213650, `--moments --aim leader` | The 4 new ones and `power_loss_all`, which run 77 had not finished | 0.3 M | 10,146 | 15 to 60 | Passed |
| 80 | 236d8a5 | 3 | 291071660, to try the fix of U | One `kill` | | | | Passed |
| 81 | c33e7b9 | 5 | As run 77, with its seed | All 30 | 4.6 M | 106,885 | 2 to 220 | Passed |
| 82 | c33e7b9 | 40, spared | As run 78, with its seed | All 29 asked for | 5.2 M | 77,504 | 2 to 220 | Passed |
| 83 | 8aa6243 | 40 | 59320146, 40 nodes with sparing from 36 members, run by the author of the last change to reads | `pause`, `kill`, `isolate`, `partial`, `lag`, `deaf` | 1.2 M | 15,932 | above 100 | Passed |

No run that was judged lost a row, returned a key twice or gave a wrong answer at its watermark. Runs 70 and 71 had a flaw of the checker's own: after a failed
transaction it went on with the closed connection, and counted those rows as in doubt, which made the check of gaps weaker.

Runs 81 and 82 repeat 77 and 78 after the fixes of S and U. They lack 2986976, which asks another holder when a read's request may be stuck on a silent node.

### Findings

| | What happened | State |
|---|---|---|
| L | A replacement of a table failed with `42P01` when its node was paused or slow for 5 s, since its staged table had been swept. | Fixed in 778ea0e |
| M | A restored voter was still starting when `sys.coverage` said settled. Two more nodes were killed, and the watermark stood for 19 s. | f215237 shows whether a voter is current. The check now also waits until every node answers a read. |
| N | After one restart, copies of key ranges were moved again and again for three minutes. With `judge.replaceAfterMillis=3000`, copies that were only slow were probably replaced. | Open. The default is 30 s. |
| O | `winnow verify` ran out of query memory on nodes of 600 MB, with 4.5 million long keys: one page wanted 63 MB. | Seen again in run 84, which found the cause |
| P | A voter whose term was not yet on its healthy disk took that for a failure, and restarted Raft in the middle of an election. One paused leader became an outage of 51 s. | Fixed in 1e343f3 |
| Q | After `reset` on 40 overloaded nodes the watermark stood for 22 and 41 s, and in run 73 gained only 1,000 rows in 80 s. In run 75 the new leader marked over 20 live nodes down. The same fault took 8 s once the load had fallen. | 1e343f3 mends two causes. In run 78 it took 6.6 s. |
| R | `as_of` a time gave a watermark that live reads did not have until over a second later. An entry is stamped when it is proposed, and commits were slow. | Fixed in 8e51ec69; see run 87 |
| S | A replacement that raced with one whose COMMIT had timed out got `42P07`, where the manual promises `40001`. | Three times in run 77. Fixed in c33e7b9, and not seen in runs 81 and 82. |
| T | After a power loss of all, one node could not start: its SQL port was taken, and what answered there spoke no PostgreSQL. | Probably a test suite that ran beside it, which draws random ports |
| U | After `fork`, one voter was never started, and the others rightly waited for it. Its old process id had gone to a thread of another node, so the check took it for running. | The check's own fault, and fixed |

### Planted bugs

All six are caught by their tests, and the four that have a run by `winnow promises`. The restored voter got past `stale_vote` once, at a load average
above 500, and was caught when the machine was quiet.

## The check after quick cuts, volumes and rising keys

The checker wrote none of the server's code. Three things were added to the check:

- **`--rising`.** One key in twenty of the usual draw races ahead of the others, so by the code an index soon gives up its maxima.
  With `--rising` none does, and most resends are a venue's greatest ids. A new planted bug forgets the maxima at a restart, and breaks `FIRST_ROW_WINS`.
- **Volumes of two segments** are among the drawn settings. The runs below all had them.
- **No `as_of`, by number or time, may split any small statement.** Before, only blocks that wrote twice were judged. Runs 84 and 85 had the older rule.

`winnow cluster` has no zones. "Zoned" is a spared build whose nodes take one of three zones by their port, and whose check strikes a whole zone in place of a minority.

### Runs

Every run is listed. All had `--rate 3000`, and all but 87 `--transactions`. Runs 84 and 85 shared 8 cores for their first 24 minutes. Runs 88 to 90 were made to find the cause of W, and excuse nothing.

| Run | Commit | Nodes | Seed and options | Faults | Rows | Reads | Load | Result |
|---|---|---|---|---|---|---|---|---|
| 84 | 584259c4 | 5 | 973508914, `--catalog --moments --files --ids long` | All 30 | 7.6 M | 96,662 | 35 to 310 | **Broken** (V, O) |
| 85 | 584259c4 | 40, spared | 499902227, `--moments` | All 30 | 11.5 M | 121,236 | 35 to 310 | **Broken** (Q: 17.3 s in `reset`) |
| 86 | b3a0785f | 39, zoned | 675440920, `--moments --rising` | 8, each of a zone | 1.1 M | 14,512 | 220 to 310 | **Broken** (W) |
| 87 | b3a0785f | 5 | 117849201, `--moments --rising`, with times judged during faults too | 17, at the leader | 1.2 M | 44,688 | 220 to 310 | Passed |
| 88 | b3a0785f | 39, zoned | 880857570, as 86, at the leader | 4 | 0.6 M | 6,362 | 7 to 45 | Passed, with a stall of 10.9 s |
| 89 | a7e6c293, with logging | 39, zoned | 728240089, as 88 | 4 pauses | 0.6 M | 8,253 | under 50 | Passed, with a stall of 11.0 s |
| 90 | The same, and one slow round does not raise the overdue time | 39, zoned | 244620909, as 88 | 6 | 0.6 M | 7,549 | under 50 | Passed; stalls of 2.4 to 4.7 s |
| 91 | 93812c54 | 5 | 291299958, as 84, with `read.directNodes=2` | The first 19, `grow` and `shrink` | 2.6 M | 60,476 | up to 390 | Passed |
| 92 | 93812c54 | 5 | 265366169, as 91, with `--rising` | The other 9 | 2.2 M | 20,693 | up to 390 | Passed |
| 93 | 93812c54 | 40, spared | 438197750, `--moments --rising` | As 91 | 3.9 M | 63,123 | up to 390 | Passed; `reset` stalled it for 5.0 s |
| 94 | 93812c54 | 40, spared | 618872526, `--moments` | Stopped in `rolling_restart`, for lack of time | | | up to 390 | Not judged |
| 95 | 93812c54 | 39, zoned | 615067392, as 88 | 5 of a zone, and `power_loss_all` | 0.6 M | 7,741 | 200 to 350 | Passed |
| 96 | 93812c54 | 40, spared | 603110540, `--moments` | `inbound`, `full_election`, `fork` | 0.6 M | 6,659 | up to 270 | Passed |

On 93812c54, `rolling_restart`, `no_majority`, `kill_all`, `chaos` and `refound` were judged on 5 nodes only. Its runs are shorter than 84 and 85, and had more cores,
so they do not show that Q is gone. No run had Kafka, TLS or an upgrade.

No run that was judged lost a row, returned a key twice or gave a wrong answer at its watermark. In run 85, starved of cores, four muted nodes stalled the watermark for 13.6 s, and
restarted nodes were marked down and up again while they started. On b3a0785f's code, all seven planted bugs are caught by their tests, and the five that have a run by `winnow promises`.

### Findings

| | What happened | State |
|---|---|---|
| V | A read of a table that was replaced again and again got `42P01` after 18.7 s, before any row. By the code, its eight restarts had run out, or its start itself had thrown. | Mended in 93812c54: the start is tried again, and `40001` follows the last restart. It had shown once, so runs 91 and 92 say little; `RestartedReadTest` has both cases. |
| O | `winnow verify`, or any grouping with millions of long keys, was refused with "a page of rows needs 92 MB". On run 84's data it happens only with `read.directNodes=2`, so the cause is the relay, which every cluster of over 24 nodes uses: its page was the sum of its holders' pages. On 584259c4 such statements also ended three of six nodes with a full heap. | 93812c54 bounds a relay's page. Its author ran the statement and `verify` on run 84's data, and both passed. The full heap was not tried again by the checker. |
| W | With a zone silent, and its leader, the watermark stood for about 3.7 or 10.9 s, and under load for 15.2 s. The round that spans the election raised the overdue time to 3.6 s. Keys that then went toward the silent zone were sent again only after one and three such times, though the zone had long been marked down. A first guess, a call for raw keys that was not abandoned, was wrong. | 93812c54 sends open rounds again after a loss, and lets no single round raise that time. In run 95, five zone faults stalled it for 2.2 to 3.7 s. |

### Read, beside the runs

Quiet entries, the catalog's lease, credits, stamps, prefix maxima, packed keys, volumes and lots, and reused logs were read against the conditions that each must keep. No way to lose a row or a verdict was found. Two edges remain:

- If a leader dies between committing a watermark and stamping it, the next leader stamps it when it learns of it. A time in between then gives the watermark before. Run 87 did not meet this, and the check judges the second only for times with no fault.
- A holder checks an archived segment's name against its volume in the background, and not at each read. It answers only if it has exactly one file of that extent.

| Changed test or check | Verdict |
|---|---|
| `SketchTest` | **Looser above:** many counters may be rounded up by 7%, or to 250, where it was 1%. The lower bound, on which right answers rest, is unchanged. |
| The benchmark's audit | **Looser:** `_differs` is counted only in as many feeds as have 30,000 such rows, and the output says so. Winners and excluded rows are still counted whole. The rule for a held rate is unchanged. |
| `FileReadingTest` | Padded keys now need an option, and new cases refuse them without it. As strict. |
| `QueriesTest`, `ManySegmentsTest` | One statement became two, so that the number read at is a watermark. The same assertions. |
| `ExchangeTest`, `BenchTest`, `ExtentLogTest`, `KeyPackTest`, `ValuePackingTest` | More rows, phases or assertions. As strict or stricter. |
| `CreditTest`, `ReplaysTest`, `AdmissionTest`, `SequencerTest`, `TimelineTest`, `ComparisonTest`, `PlacementTest`, `RunTest`, `KafkaTest` and the helpers | They follow changed calls, with the same limits. As strict. |
| `SettingNameTest` | Its pattern also finds the two settings that `QueryThreads` is handed and reads. As strict. |
| `DoctoredHistoryTest` | One doctored `as_of` now breaks the stricter rule too, and the test expects both. |
