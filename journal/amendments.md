# Amendments: superseded sets, or a join at read time

## The problem

Most readers want positions after amendments and cancels, and a correction could only be a new row with its own key. On 10 million rows with 3% amended,
one account's position took 3 s that way, and 30 readers all timed out.

## The two designs

A **join at read time** needs no new state: a row is left out if the table has a higher version of it. **Superseded sets** have the key shards name the
superseded row when they judge its amendment, and holders leave those rows out as they do losers.

`winnow bench amendments` times both on one table, and compares their answers. The join is plain SQL, and stays in the benchmark as `BY_JOIN`. It is helped by knowing that
every trade begins at version 1, which a real one could not assume. These are medians in ms, from one run each: 5 nodes of 2 GB on 11 shared cores, `venue` keys, no cache.
The join was asked three times, with no warming up.

| Report | 3% of 30 M: table | sets | join | 50% of 15 M: table | sets | join |
|---|---|---|---|---|---|---|
| R1 totals | 6.3 | 7.4 | 1,677 | 8.6 | 10.4 | 715 |
| R2 day by symbol | 38 | 43 | 299 | 54 | 67 | 697 |
| R3 netting | 85 | 88 | 831 | 115 | 127 | 1,115 |
| R4 look-up | 6.1 | 3.0 | 25 | 8.2 | 3.4 | 14 |
| R5 account | 4.9 | 5.6 | 184 | 6.7 | 6.6 | 290 |
| An account's positions | 17 | 17 | 153 | 16 | 19 | 245 |

The join decodes and hashes every key, cannot use totals, and takes memory by the number of amendments. On a single node of 2 GB, the comparison at 3% ended with `53200`.
It wins only where rows come in: on one node the sets took 1.75 CPU-s per million rows, against 1.65 for the same rows without versions. At 50%, five nodes took 14.3, against 5.4 at 3%,
though the shorter run also bears more of the compilers' time. No load without versions was timed at 50%.

We chose the sets.

## Where the sets live

The first plan put supersessions in the verdict, their tail in the ledger, and a growing file beside each frozen segment. It was weighed on paper, and not built.
Every node would get every supersession, which at 1.5 million rows a second and 50% is about 6 MB a second. Freezing, repair, balancing, archiving and backup would each gain a file that changes.

Instead each shard logs its supersessions in sequence order, and holders pull those of their extents. The log shares the index's checkpoints, and a copy that catches up
or is rebuilt makes it again by judging. A set moves between two watermarks, either way, by flipping the rows that were superseded in between, so `as_of` needs nothing more.
Materialized views and the cache read the same log. The verdict carries only a digest of it, so that a wrong copy is outvoted. That copy then tells holders to forget their sets.

The price is a call to the shards at each new watermark, and a slow first read. Beside 500,000 rows a second, a lone reader's R1 took 12.5 ms against 8.2. The very first R1 took 350 ms,
compiling included. The log is not sorted by extent, so a cold holder makes the shards read all of it. If that hurts at full size, sort its older parts, or keep the sets on the holders' disks.

## Finding a trade's highest version

| Option | Why not |
|---|---|
| One fingerprint for all versions of a trade | A key with n versions nominates n blocks, and a price for each symbol has millions. |
| A second index of highest versions | Every row is entered twice, though 97% are never amended. |
| **Chosen:** the first version is known by the key without its version, and each later highest one by its rank | |

Each winner then has one entry, and rising keys keep their short cut. The highest version at any watermark is found by doubling and halving the rank.

## Totals

A holder keeps the sums of a segment's superseded and cancelled rows by group, and corrects them with the rows that changed since the last read. Sums that are in use are never dropped for others, because making them costs
more than a scan. A set with over one row in 64 is kept as plain bits, so that a scan copies words. Neither was timed by itself.

## Tables without versions

They pay a test of a key's first byte. Loading 6 million `venue` rows into one node, by turns, took 2.93, 2.54 and 3.00 CPU-s per million before, and 2.45, 2.46 and 2.50 after.

Below, the last commit without versions and views (a7de7f9c) and 06ad81ca took turns, as one node of 2 GB on 2 cores with 15 million `venue` rows. 121 commits lie between them, many on other subjects.
The figures are from `winnow bench`, `bench reports` (medians without the cache) and `bench lookups --connections 50`. Every answer was right.

| | Before | After |
|---|---|---|
| Loading, CPU-s per million rows | 2.67, 2.41, 2.47 | 2.20, 2.37, 2.19 |
| R2 day by symbol, ms | 30.0, 30.6, 31.3 | 30.8, 31.9, 30.5 |
| R3 netting, ms | 107, 108, 103 | 117, 111, 110 |
| R5 account, ms | 1.5, 1.1, 1.4 | 1.5, 1.1, 1.0 |
| All reports with their warming up, CPU-s | 35.2, 35.9, 33.0 | 37.3, 36.9, 35.7 |
| Look-ups a second | 16,800, 17,500, 13,900 | 13,900, 13,500, 17,400 |

R3 was slower each time, so both builds then ran side by side on 6 million rows, and psql asked them in turn for 12 or 15 rounds. Each figure is one process's median in ms. Its quartiles lie up to 40% away.

| | Before | After |
|---|---|---|
| The top 100 by account and symbol | 45, 49, 65 | 50, 48, 65 |
| Sums by symbol | 5.3, 5.5, 6.0 | 5.8, 6.2, 6.4 |
| Totals | 0.51, 0.56, 0.67 | 0.56, 0.68, 0.68 |
| A look-up, not prepared | 0.153, 0.167, 0.221 | 0.157, 0.183, 0.236 |

Loading is no slower. Reads may be, by 5 to 10%: that is within the noise of any one pair, but most pairs lean the same way. The look-up took as long at cdf050ce, 28 commits on. The cause was not sought.

## Memory when most rows are amended

Nodes of `256m` ran out of heap, and stopped, once most arrivals were amendments. A heap dump showed two causes, neither of which had a budget.

| Cause | Remedy |
|---|---|
| Judging makes several objects for each amendment, and three shards held 38,000 of those at once. | A batch with versions has a row for each 2 KB of its shard's memory, from 1,024 to 16,384. A copy that catches up divides its pieces likewise. |
| Views and the cache listed up to 524,288 superseded rows, in three forms. | They gather one bitmap for each extent. A view's step follows the queries' memory, and the cache reserves what it holds. |

`VersionSearch` also kept up to 384 KiB of hints for each shard outside any budget. They now come out of the share of the rising keys' maxima, and shrink with it.

**A view still falls behind such a flood.** With `bench positions --amended 0.9 --rows 4M --rate 100000` on one node of `256m`, on two crowded cores, it was 3 million rows behind after three minutes.
One read of it took 59 s, and one update was refused with `53200`. A step takes rows back out in passes, and each pass decodes all windows in which it has a row.
With 1.5 million scattered amendments of 3 million trades to go, one account took 1.7 s from the view and 17 ms from the table (`AllAmendedTest`).
Neither remedy was tried. Longer passes need the heap that had just run out. Sending readers to the table needs an estimate of both costs, since at full size a scan is far worse.

## Under faults

These ran `winnow promises --amendments --views --expiry --set expiry.graceMillis=2000`. The 40 nodes had 512 MB each, 12 cores in all, and seed 729602301. No answer that was checked was wrong.
Each fault has healed on 40 nodes, but no single run there has passed all 33.

| Nodes | Faults | Rows | Reads of `latest` and its views; of the past | Reads of views that keepers gave | Result |
|---|---|---|---|---|---|
| 40 | All, in order | 20.3 million | 2,603; 913 | 95% | 29 healed. `THE_CLUSTER_RECOVERS` broke in `refound`, where [the emptied node joined late](bugs/emptied-node-joins-late.md). The later runs have that entry's change. |
| 40, `extent.rows=5000` | `voter_change`, `slow_node`, `lose_index`, `refound` | 2.8 million | 388; 124 | 96% | Passed |
| 40, `extent.rows=2000`, `--hold 60` | `lag`, `refound` | 1.5 million | 146; 56 | 94% | Passed |
| 40, at 59d4c911 | All, in order | 20.0 million | | 95% | 32 healed, `refound` in 126 s. `THE_CLUSTER_RECOVERS` broke in `lose_index`, where [the rebuild took too long](bugs/rehearsal-beside-a-rebuild.md). |
| 5 on 6 cores, at 59d4c911, without `--expiry` | All, in order | 15.5 million | 9,398; 3,149 | 91% | Passed |
| 5 on 2 cores, `--rate 10000` | All, in order | | | | Stopped for lack of time after 13 had healed, and so not checked |
| 5 on 2 cores, `--rate 5000` | `wipe`, `refound` | 1.1 million | 354; 127 | 89% | Passed |
