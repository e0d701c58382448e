# Heavy queries at the real size

## The problem

On 4.66 billion rows and 120 cores, counting the resends that differ took over 50 s, the duplicate check 16 s, netting a 500 M-row day 20 s,
and the latest 100 rows 3.4 s. At that size a core has 33 M rows of the table and 4 M of the day. So a second buys 30 ns a row of all history,
or 240 ns a row of the day. A one-core machine carried about 30 MB/s when saturated, so no node may take in more than some tens of megabytes.

## What was wrong, and the options

| Query | Cause | Chosen | Not chosen |
|---|---|---|---|
| `_differs` | Every loser and winner passed through one thread. | Two shuffles: by the key's shard, to ask few shards for many keys, and by the winner's extent, to read each once. | A join by key decodes and hashes every key of the table. Storing each loser's winner changes the format, and does nothing for old data. |
| Shuffles | 32 nodes with one thread each. A filtered scan counted as no rows, so its buckets had millions and spilled. | All nodes, both cores. 2,048 runs of 32 rows estimate the scan, and thin buckets are joined once the rows are known. | An exact count first doubles the cost of a selective filter. Summaries alone know nothing of most filters. |
| Top-N, `max` | The bound only spared decoding the other columns, and rising times beat it in every block. | The bound becomes a condition on later extents. Each extent's last rows go first. | Two rounds from the coordinator cost a round trip more, and need a sample that passes the filter. |
| Pages by a text key | Segments store no ranges of text. | Ranges in memory, from the first query. | Storing them would serve only new segments. |
| R3 | Half a million counters are full at 500 M rows, so two scans were wasted before all groups were made. | Twice the counters for four times the rows, since sums that cancel grow as the root. They travel as bytes, through two levels of relays. | Counters of each holder's largest net sum add up, over hundreds of holders, to more than the hundredth sum. |

## Figures

`winnow bench heavy`: five nodes with one copy on five cores of a machine whose load average was 40 to 200. CPU-seconds of all nodes, and
megabytes between them, for one warm run. The same run varied up to twofold, so only large differences in CPU mean anything. The first column had
100 M rows and the second 60 M; the large day has 50 M in both.

| Query | Before: CPU, MB | After: CPU, MB | Which change |
|---|---|---|---|
| Resends that differ (500,000; 300,000) | 5.7, 56 | 5.0, 34 | Spread |
| The latest 100 by time | 1.5, 0.1 | 0.24, 0 | The bound as a condition |
| A page by key, once its ranges are known | 12.8, 0.3 | 0.32, 0 | Ranges of keys |
| By day and side | 3.5, 0.8 | 2.3, 0.4 | None: the table was smaller |
| R3 on the large day | 5.0, 22 | 5.4, 14 | None at this size |
| All its groups | 30, 502 | 29, 546 | None at this size |
| A full join of two 5 M-row sets | 4.8, 224 | 4.6, 60 | Packed keys |
| The duplicate check | 27, 1,154 | 16, 152 | Dealing, fewer columns, packed keys |

Each by itself: dealing rows out in their order, where they had been gathered, took splitting from 37% of the duplicate check's samples to 15%.
Leaving the filter's column behind took its bytes from 1,155 to 956 MB, and packing the keys to 152. Remembering short values took interning
a Zipf column of plain text from 48 to 32 ns. A single pass over pairs took `GROUP BY day, side` from 470 to 360 ms.

On these few nodes `_differs` costs no less processor than before. What changed is that no node has more than its part.

Beside three heavy queries at once on those five cores, a feed's 131 statements were each readable within 1.8 s of being sent.

## On 70 two-core machines

4.19 billion rows with 5 copies, whose segments just exceeded the page cache. Each is the **first** run of its kind, at 21f04c4a, and every answer was right.

| Query | Target, s | 0.3.0 on 60, s | Seconds | CPU-s | MB |
|---|---|---|---|---|---|
| R3 on a 500 M-row day | 2 | 19.8 | **4.5** | 102 | 799 |
| All its groups | 3 | 8.6 | **9.1** | 408 | 12,914 |
| The latest 100; `max` of time | 0.1 | 3.4; 1.6 | **0.21**; 0.087 | | |
| By day and side | 1.5 | 9.0 | **1.53** | 112 | |
| One account and a side: busy; rare | 0.5 | 2.2 | 0.46; 0.18 | | |
| A full join of two 50 M-row sets | 1.5 | 4.0 | **3.2** | 101 | 1,358 |
| The duplicate check | 3 | 16.3 | **16.5** | 331 | 5,958 |
| Distinct accounts by symbol | | | 5.5 | 48 | |
| New since a watermark | | | 0.08 | | |
| A page by key, making the ranges | | | 4.0 | 263 | |
| Resends that differ, of 26 M, cold and beside feeds | 2 | over 50 | **over 40** | | |

Feeds stayed within 1.4 s. In the shuffled queries the machines were 55 to 90% idle. The likely cause, not traced there, is a first run's two false
starts: in each, every holder made a page of up to 20 MB of groups for the coordinator. One extent is now tried first. That, and the smaller sketches, came after this run and
have not been measured at that size. The resends probably wait for the disk: each is a random read of a cold key index, and their winners lie in
every block of the table. Here, cold, 300,000 losers among 60 M rows read 2.6 GB of the 6 GB stored. Recording whether a loser differs when it is judged or frozen would remove both.

## Adverse data

Milliseconds on the 60 M rows, with the short cut and with an expression that defeats it:

| Query | Short cut | Plain |
|---|---|---|
| The top 100 by a price in no order | 94 | 1,148 |
| The top 100 by a text of two values | 1,288 | 1,421 |
| The latest 50,000 | 1,102 | 6,314 |
| Top groups whose sums are all negative | 2,569 | 1,853 |
| `max` of a text of two values | 682 | 402 |

The last no longer takes the short cut.

## Scans beside feeds

Five nodes on one 32-core machine each took 16 threads for scans. In a cold start every report reads unfrozen rows, and scans took 8 to 11 cores
while ingest fell to half. A lower rank did not help, since the machine was never full: they competed for caches and memory. Two threads a node
did. So a node counts the members on its machine, and takes a quarter of its part while rows arrive fast. With that, among other changes,
 a cold start on a quiet machine held 2.5 M rows/s in one run, where 77% of the rows had been in time.

## Wrong guesses

- Remembering short values was expected to speed up the last step of a shuffled netting too. Each bucket starts with an empty table, and it did not.
- Partial groups paid from two rows a group on paper. At that ratio they cost as much processor as shuffling the rows, so the bar is three.

## Not done

- A scan's shares follow the segments' homes, and nobody takes over from the node that got most of a day.
- A read of new rows still asks one node of each group that has any.
- Pages by a random key decode every key.
