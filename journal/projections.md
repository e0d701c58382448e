# Projections are learnt from the shapes of queries

A report asked every segment on every node. The cache of aggregates hid that only while it was warm and the parameters repeated: one account's totals were seldom cached,
and after a restart of three nodes with 10,000 segments every report was 45 s late. A materialized view did not help unless somebody declared it and spelt the query its way.
This entry is about which projections exist. [The manual](../docs/guide/projections.md) has the design.

## Who decides

| Option | For | Against |
|---|---|---|
| Some exist by default, as segments' totals do | The first reader is fast | Every feed pays for reports that nobody may ask. No default serves a filter, a `CASE` or two keys. Not built. |
| Each node learns for itself | No messages | Among 600 nodes each sees a shape seldom, and none sees what varies. Budgets would not add up. |
| **The ledger's leader adds up tallies** | One place knows what varied and what all cost | A new leader starts its counts again |

A tally has at most four aggregates of a statement, and the leader gets at most a hundred tallies a second. Only the definitions are in the ledger, outside the catalog,
so learning changes no plan, takes no number and waits for no lock. An aggregate is counted when it is bound, before it waits for a turn: on a cold cluster the first scans take a minute to end.
There the four shapes of the benchmark were learnt 3.6 to 7 s after the readers began, on four crowded cores.

## What is kept of a shape

The first design lifted only what had varied. The benchmark's readers at first all ask for one day, so that day became a condition, and the table was scanned again for the general one.
Now a date or a whole period is always a key. Other constants still stay conditions, since `venue <> 'TEST'` as a key would multiply the groups.

A client that asks for each account three times in a row would teach a projection for each. So a condition of a learnt projection counts as a value that was seen, also for a later leader.

Some shapes cannot be lifted: `price > $1` makes a group of each row. While the cache was to go, each constant that repeated got a projection of its own. That went when the cache stayed.

## Estimates

32 runs of 4,096 rows are grouped. Chao's estimator is too low for skewed keys, and extrapolating the sample's last rate of growth is too high. The estimate is their geometric mean.
It errs low on purpose: one that is too large is found when the keepers report its size, but one that is refused is never tried.

| On 20 million rows | Estimated, MB | Stored, MB |
|---|---|---|
| Account | 2.5 to 3.5 | 1.0 |
| Day, symbol | 2.5 to 3.5 | 1.5 |
| Day, account, symbol | 82 | 168 |

The budget for the processor is in cores, and not in time for each row. Otherwise a table that hardly grows could have no more projections than one at a million rows a second.
Nothing is learnt beyond a budget and nothing forgotten below two to four times that, and what is forgotten rests for a time that doubles. So none flaps.

## What meets it

| | A learnt projection |
|---|---|
| Amendments | One of `latest` is learnt like any other. Its steps subtract superseded rows. |
| Expiry | Its definition stays. The runs below the floor go. |
| Closing | Changes no row that a query shows, so nothing. |
| Swaps and renames | It belongs to the table's id. It stays with the old table, goes when that is dropped, and is learnt anew of the new one. |
| Changed columns | It reads columns by position, and those are only appended. |
| The past | A read of the past teaches, and is answered from the runs before its watermark and a scan of the rest. |
| Rights | Are checked for the query as if it scanned. Any reader can teach, within the limits for a role and a table, and a role gets 64 samples and then one in 30 s. `sys.projections` shows it only to those who may read its table, and has no constants. At first it also showed to a role that may only insert, who could have probed for a group by `stored_rows`. |
| Backup and restore | It is in no backup. Nothing is learnt while a restore runs. |
| A full disk | A keeper that has no room for spills drops its own copies, at 2 GB free by default. Rows are refused at 1 GB or less. At first it had them forgotten, so one full disk turned all reports into scans. |
| A wrong clock | Idleness and rests are on the leader's monotonic clock, so time in which the cluster was stopped does not count. The time of day only affects the bucket for a range with one end. |
| A half-upgraded cluster | Nothing is counted or learnt below level 3. |

## The cache stays

The plan was to delete the cache of aggregates and its sharing between nodes. The commit "Delete the cache of aggregates, always keep a period as a key, and describe projections" does so, and the next puts it back.
In the rush on an idle 32-core machine, one run each, all four shapes were learnt within a second. But scans took all cores that readers may have, and after 60 s two projections were still not made.

| | Held | R2, R3 and R5: p50, ms | CPU-s per M rows |
|---|---|---|---|
| 0.7.0 | Yes | 19, 16, 22 | 13.1 |
| Learning, without the cache | No | 7,545, 21,905, 12,837 | 19.5 |
| Learning all four, with the cache | No | 206, 107, 761 | 17.0 |

Netting a day takes 0.35 CPU-seconds, and 30 readers a second ask for it. Making its projection reads every day, so it takes as long as many such reports, and the cache is what answers meanwhile.
Only the results above 6 MB that were kept on disk are gone.

## The budget was too wide

With the cache, the three small projections were made in 9 to 20 s. The one by day, account and symbol took 45 s, 1.2 GB and about four cores, and slowed the feeds to 1.37 million rows a second.
That is 2.5 µs a row, where the estimate said 0.64. The budget had also counted the machine's 32 cores once for each of its five nodes.
Now the estimate is three times as high, nodes at one address count once, the budget is a tenth of the cores, and one projection may take a third of that.
So on 32 cores that one is not learnt above about 600,000 rows a second, and the cache serves its report. A cluster of 600 cores can afford it.

One more rush, with that budget, was not held either: 1.33 million rows a second at 14.6 CPU-s per M rows, and medians of 88, 59 and 88 ms. The totals and the accounts were made within 10 s.
That run shows little, since its host took away 524 CPU-seconds, against 30 in the run of 0.7.0, and R3 was four times as slow though the cache answered it. No run has compared learning on and off in one build.

## A cold cluster

Three nodes with 20 million rows in 10,000 segments, 300 readers and 15,000 rows a second, on four cores of a busy machine. One run each.

| Start | Held | R1, R2, R3 and R5: p99 of the last quarter, ms |
|---|---|---|
| With nothing learnt | No | All about 45,000 |
| Again, with the files evicted | Yes | 49, 96, 247, 57 |

In the first, all four are learnt within 5 s, and the first is made only after 45. Each opens all segments on scan threads that get 0.6 cores, beside 0.9 for the compilers and the rest for the feeds.
So learning was turned off by default, until the changes below.

## Turning it on

The first comparison in one build: the rush on 32 cores with 40 million rows of history, for 40 s, one run each. The last 15 s were profiled.

| Learnt | Held | Cores at the end: all, and scans | R1, R2, R3 and R5: p50 of the last quarter, ms | Worst p99 of the run | Host's wait, CPU-s |
|---|---|---|---|---|---|
| Nothing | No: the feeds | 21.1, 6.9 | 24, 30, 29, 42 | 3.4 s | 142 |
| All but netting | No | 16.4, 2.4 | 9, 17, 12, 14 | 6.4 s | 51 |
| All four | No | 25.2, 4.8 | 28, 68, 403, 78 | 24.7 s | 3 |

The host was noisy, but this overturned the guess that steps cost too much. Three projections took 0.75 cores on their keeper, and saved over four in scans. All of the harm was in the first ten seconds.

| Cause | Change | Gain by itself |
|---|---|---|
| All readers of a projection that was being made shared one turn on each node, though R5's scan takes a fraction of a second there. They queued until it was made. | Only a scan that has run for 3 s gives way, and after it the later ones for that projection. | Not timed alone |
| A build's requests waited for room for their pages in one line with all scans, whatever their priority. | Priorities share that room by their weights. | Not timed alone |
| The first pieces had 4 million rows. Five writers fill five segments side by side, so such a piece has none of them whole, and totals serve only whole ones. | One that is estimated at under 16 MB is made in pieces of 134 million rows. | On 21 segments, R1's build took 18 from their totals, in 10 CPU-ms |
| A stored `sum` of integers has a cast to `numeric` in it, which hid the column from the totals. | They see through that cast. | R5's build on 10 million rows: about 320 CPU-ms before, by its cost for 20 million, and 160 with 94% of them frozen |
| The sample's runs were evenly spaced, and in a table whose 400,000 keys came round three times no two met. It looked like a copy of the table. | Their distances are random. | It is learnt |

A sample also has no use for very wide groups. One of keys of a megabyte held the memory of a 256 MB node, and a read of the view beside it was refused. It now ends at the first batch of over a kilobyte a group.
That read still waits for about a minute before it turns to the table: the keeper's pages and the reader's grouping each hold a part of the 18 MB. One thread for pages did not shorten that.

With the first three, the rush of [the comparison with 0.7.0](benchmarks-0.8.md) held for the first time. The second run was profiled for its first 8 s.

| | 0.7.0 | Learning | Learning |
|---|---|---|---|
| CPU-s per M rows | 13.7 | 13.1 | 12.8 |
| R1, R2, R3 and R5: p50 of the last quarter, ms | 14, 23, 15, 22 | 9, 16, 11, 13 | 8, 15, 10, 10 |
| Their p99 | 83, 96, 474, 96 | 40, 76, 312, 56 | 25, 38, 234, 35 |
| p50 of the whole run | 13, 21, 15, 22 | 13, 24, 16, 21 | 11, 20, 13, 16 |
| Worst p99 of the whole run, s | 2.4 | 4.5 | 4.3 |
| Late reports, of about 26,000 | 0 | 2 | 8 |
| Due to readable: p99, s | 1.7 | 3.1 | 4.3 |
| Host's wait, CPU-s | 50 | 104 | 24 |

### The first seconds

Those were still slower than without learning. The guess was that builds at high priority keep the readers' scans waiting. It was wrong. Each row is one rush of 20 s, with all five changes, in this order:

| Builds | Slow scans give way | Held | R2, R3 and R5: p99, s | R5's projection made after | CPU-s per M rows | Host's wait, CPU-s |
|---|---|---|---|---|---|---|
| None | | Yes | 1.7, 2.4, 2.2 | | 15.5 | 13 |
| High | Yes | Yes | 1.1, 2.3, 2.0 | 5 s | 13.6 | 1 |
| Low | Yes | No | 3.3, 5.8, 6.2 | 7 s | 16.5 | 107 |
| High | No | Yes | 2.2, 3.7, 3.4 | 4 s | 15.0 | 81 |
| Low | No | No | 2.5, 5.0, 5.9 | 5 s | 15.2 | 54 |
| High | Yes | Yes | 2.7, 4.7, 4.5 | 6 s | 15.8 | 18 |

Equal runs differ as much as the options do, but both at low priority failed, so builds stayed high, until that [starved other queries](bugs/late-rows-on-four-cores.md). R1's took 0.1 CPU-s on the holders, R5's 1.5 to 3, and R2's, which totals cannot serve, 5.6 to 7.6.

Their keeper received up to 5.9 million partial groups for R2's 200,000, and sorted them on one thread. A holder merged its threads' groups only up to 524,288, since a query's coordinator does that better.
For a keeper it now merges any number, if they are at most an eighth of the rows. That has not been timed.

### Making four at once

On 10,000 segments, holders spent 2.7, 6.8, 6.3 and 11.3 CPU-s on R1's, R2's, R5's and netting's builds, and netting's keeper over ten more. It was always the last. Three things in it were waste:

| Waste | Tried |
|---|---|
| 21 million rows made a round of four pieces, and then one piece alone, which took 5.5 s and then its last merge. | Up to one and a half rounds are made as one, in even pieces. |
| A starved turn ends after 1.5 s, and the next finds the common groups again. | In a small cluster, a build's turn may last three times as long. R5's then took 4.5 and 4.9 CPU-s. Most of its pages still end for lack of room. |
| A piece of 4 million groups has 120 drafts on a node of 1 GB, so each group is written three times, the last after all scanning. | If such a learnt one fits a round, its pieces are an eighth as long, and are merged once it can be read. |

Three clusters ran side by side on six cores each, three times. The first time, all were slow.

| | Netting's made after, s | R2's and R5's, the later |
|---|---|---|
| Before | Over 45, 33, 41 | Over 45, 26, 33 |
| The first two changes | Over 45, 33, 36 | Over 45, 28, 31 |
| All three | 38, 30, 32 | 38, 30, 32 |

None of these runs held. They do not show when the reports were answered, since readers that stood back then missed the moment. The first searches for top groups over the unmerged pieces cost more: 5.6 CPU-s in one run on four cores, while they were also being merged.

**All three were taken out again.** Together with a raised rank for the builds' threads, four of four runs had only R1's made by 45 s, and the collector took 25 to 34 CPU-s. Which of the two did that is not known.
Commit fb7b98ec has the first two changes, and 993799f1 the third.

### Not built

**One scan for all new projections,** which was [later built](projection-builds.md) in another form. On 10,000 segments, holders spent 2.8 CPU-s on R1's build, which only opens each segment and reads its totals, 6.1 on R2's and 5.9 on R5's.
Only about the first figure could be shared, since the rest is each one's own columns and keys. That is under a third of all four builds, for a new kind of fragment, page and relay merge.
The groups of the smaller ones could also be added up from netting's pages, for an estimated 15 of 50 CPU-s, but they would then wait for it. What made those builds slow is that scan threads got 0.5 of the four cores.

**Another first keeper for each projection.** They would lose their shared step. In the rush the first keeper's node used 3.9 cores, and the others 2.8 to 3.6. Sliced projections, which are the dear ones, do get other nodes.

## A bulk load

An unpaced load is several times as fast as the feeds, and nobody reads beside it. It broke the budget in four ways.

| Fault | Now |
|---|---|
| The rate was a mean of five minutes, so a projection was refused for that long after the load, and then rested for doubling times. | The rate is the lower of that and the last 10 to 20 s. A refusal keeps its estimate, and ends when that fits. |
| Five minutes of upkeep at the load's rate could have it forgotten, just before its readers came back. | Upkeep counts only while it is read. |
| Then nothing would have limited it. | A keeper gives unread learnt slices at most the budget of four machines, while rows arrive. They fall behind. |
| One that was taught on a small table has one or two slices. Those would have needed about an hour for 4 billion rows, and learnt late that they were too few. | The leader takes its bytes for each row from when it last kept up. If that calls for four times the slices, it is made anew, and the old one goes at once. |

On three nodes with scaled-down sizes, 42 million rows left netting 34 million behind, and the other three under 9 million. It was learnt anew 16 s after the load, in four slices, and made 12 s later.

Holding back those that are read was weighed too, and rejected. On a large cluster their scans cost far more than their upkeep, and the keeper does not know by how much.
So one that is learnt in a quiet hour and read at the peak may take up to four times the budget. On 32 cores that allows netting's, which is the last row of the first table above.

## Other shapes

The benchmark's table with 20 million rows, on three nodes and four busy cores, with default settings. Each was asked with random constants, and 30 answers were compared with the scan's.

| Report | Served after | Median, ms | Its scan | Stored |
|---|---|---|---|---|
| One account's netting of a day by symbol, with `CASE` and `feed_id <> 7` | 17 s, of which 10 until the load's rate no longer counted | 4.7 | 18 | 187 MB |
| One symbol's minute bars of a day | 6 s | 3.6 | 14 | 181 MB |
| Control totals by day and feed, from a day on | 1.4 s | 1.8 | 83 | 0.3 MB |
| One feed's totals of a day | At once, by the last | 2.6 | 4.5 | |

The first two save little for their size. The learner asks only whether a projection fits, and not what it saves.

## The cache still stays

With learning on, the cache still answers netting in the rush on 32 cores, where its projection does not fit the budget: forcing that in took 20.7 CPU-s per M rows against 13.8, and did not hold.
It also answers every report for the seconds or minutes until its projection is made, shapes that can have none, such as `price > $1` or `raw.*`, and all reports until an upgrade is finalized.

Its sharing between nodes stays with it. In just those cases each coordinator would otherwise scan for itself, which on 600 nodes is up to 600 scans for one. That is reasoned: no run has turned only the sharing off.
The large results on disk and the keepers of 0.7.0 are gone, and have left no setting or meter.
