# Projections are learnt from the shapes of queries

A report asked every segment on every node. The cache of aggregates hid that only while it was warm and the parameters repeated: one account's totals were seldom cached,
and after a restart of three nodes with 10,000 segments every report was 45 s late. A materialized view did not help unless somebody declared it and spelt the query its way.
This entry is about which projections exist. [The manual](../docs/projections.md) has the design.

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
One scan for all of a table's new projections has not been tried.

## Learning is off by default

It makes the second cold start hold, but no rush has held with it. It should be on once one does.

`--set learn.diskPercent=25` on all nodes turns it on. It then works as follows.

An aggregate's **shape** is what is left when its comparisons with constants are taken out, be they parameters or literals. Once a shape has been asked for three times, on any nodes,
it is learnt within about a second, and made in the background. No query waits for that.

- What varied becomes a key, and what never did stays a condition, unless it is a date or a period. A value that is looked up by `=` or `IN` leads.
- A range of time becomes the coarsest bucket that fits its ends: a month, a day that starts at any time, an hour or a minute.

```sql
SELECT symbol, sum(quantity) FROM trades WHERE account = $1 AND at >= $2 AND at < $3 AND venue <> 'TEST' GROUP BY symbol;
-- is kept as
SELECT account, at::date, symbol, sum(quantity) FROM trades WHERE venue <> 'TEST' GROUP BY 1, 2, 3;
```

| It is not learnt if | It is forgotten when |
|---|---|
| The scan reads few rows, follows `_seq`, or looks up keys | It has not been used for four days in which the cluster ran |
| Another projection gives its groups cheaply | Its table is dropped |
| Nearly each row would be a group, as for `price > $1` | It fails on a row, as by a division by zero, or for five minutes no keeper can keep it |
| It would pass the budget, judged by a sample of the table | All together take twice the budget of disk, or four times that of cores. The dearest goes. |
| Its table has 32, its role has taught 128, or the cluster has 256 | Another needs its room, and it has not been used for ten minutes |
| It was lately forgotten: ten minutes ago, and twice that each further time | |

A keeper whose disk has no room for [spills](../docs/storage.md#full-disks) gives up its own copies, before it refuses any row, and takes them back when it has room.
What is learnt survives a restart, but is in no backup. The leader's log says what it learns and forgets, and why.

| `--set` | Default | Meaning |
|---|---|---|
| `learn.diskPercent` | 0 | The part of a node's free disk that learnt projections may take. 0 forgets all, and learns none. |
| `learn.cpuPercent` | 10 | The part of the cluster's cores that keeping them up with the feeds may take, and a third of that for any one. 0 likewise. |
| `learn.leastRows` | 500,000 | A scan of fewer rows is left alone. Each extent counts as 4,096 more. |
| `learn.idleMillis` | 4 days | How long an unused one stays. The time starts again with each new leader. |
| `projection.runRows` | 4,194,304 | The fewest rows of which a keeper makes one run when it catches up. The sizes of its other work follow from this. |

Give all nodes the same values. The leader of the ledger applies them, and takes its own disk and cores for those of every machine.

Each node tells the leader of a few of the aggregates that it is asked for, several times a second. The leader adds them up by shape, and reads about 130,000 rows to estimate a projection's size and cost.
It checks both against what the keepers report. A learnt projection that outgrows its slices is made anew beside the old one.
