# The upgrade from 0.7.0, and the outside cases, before 0.8.0

Everything ran on four or five cores of a busy machine, mostly several things at once, so no time here is a measurement. No loss or wrong answer was seen. One regression was found and mended.
The runs on 6ddb3843 are of the released code.

## The rolling upgrade

`winnow promises --upgrade` goes from this build to an invented later one, so it says nothing about 0.7.0. A script drove the real bb86c112 instead. It founded a cluster at level 2, with a materialized view
of a table and one of its latest rows. It restarted each node with the new build, then with 0.7.0, then with the new build again, and finalized. After about every second restart, and after `FINALIZE`, a node was killed, paused or cut off.

A writer on each node sent amendments, cancels and resends. A reader on each read the views, live and in the past. At the end each answer was compared with what the raw rows gave at its watermark,
and each acknowledged row was looked for. Beside them ran `winnow promises --url --amendments --transactions --moments --catalog`.

| Build | Nodes | Checked reads | Wrong or lost | Longest wait for any write | `promises` | Groups made after `FINALIZE` |
|---|---|---|---|---|---|---|
| 504826cf | 3 | 1,775 | 0 | 3.5 s | None broken in 1.2 million rows | After about 30 s, once a projection had been learnt |
| ef189276 | 5 | 6,729 | 0 | 10.2 s | None broken in 2.3 million rows | **Not within 120 s** |
| f396d681 with the fix. It has no level 1. | 3 | 1,970 | 0 | 4.0 s | None broken in 1.8 million rows | After 2 s |
| 6ddb3843 | 3 | 1,826 | 0 | 3.2 s | None broken in 1.8 million rows | Within 21 s, with a node cut off meanwhile |
| 6ddb3843 | 3 | 3,259 | 0 | 1.9 s | None broken in 3.0 million rows | After 4 s |

In each run an early `FINALIZE` was refused with `55000`, and 0.7.0 refused to start after the real one. No node stopped by itself.

`promises` ran for a fixed time, and the restarts were slower than I had guessed. In the first four runs it stopped recording during the way back or the second way forward, so only the script's own check covers the rest.
In the fifth it recorded for 480 s, through `FINALIZE` and the fault after it.
In the second run the script reported one wrong watermark. That was its own fault: it had taken a list that was still empty for a watermark of the past.

## The regression: views stayed without groups

At level 2 a new node cannot plan what a view keeps, and `Projections` remembered that failure until the catalog next changed. `FINALIZE` does not change the catalog. So readers went on scanning the table,
and `sys.materialized_views` went on showing `55000`. The first run hid it, and I first took its 30 s for a retry. The kept folder of 0.7.0 showed it too, for the minute that I watched.

Since 20279202 the plans are also renewed when the level changes. `ReleasedPeriodsTest` finalizes the kept folder and waits for the groups.

## Folders and backups

On 20279202, `ReleasedDataTest`, `ReleasedDefinitionsTest` and `ReleasedPeriodsTest` passed their 29 tests. They open a folder and a backup of each of the seven releases. The other tests in `released` were not run.

No kept data is of an unfinalized 0.7.0. So 0.7.0 was started on the kept folder of 0.6.0, written to at level 1, backed up and stopped. The third run's build then showed the same rows, numbers, losers, views and roles:
on that folder, after `FINALIZE`, and in a new node restored from that backup.

## A fresh clone

Both commands ran on five cores, in a new clone of 6ddb3843 that built itself from a filled Maven cache.

| Command | Answers | Pace |
|---|---|---|
| `./winnow demo` | 116 checked, all right | `NOT HELD` at 37,500 rows a second: every row was readable in time, but 4 of 5 R3 reports took over 5 s. |
| `./winnow bench --seconds 30` | 735 checked, all right | `NOT HELD` at 300,000 rows a second: it reached 202,430, and 0.2% of rows were readable in time. |

Five cold nodes and the generator were too much for those cores. In the benchmark the count of readable rows stood still for over 20 s, and one sample of the watermark failed. I did not trace that, or compare it with 0.7.0.

## The outside cases on the released code

They ran on 6ddb3843, without their controls.

| Folder | Passed | Others |
|---|---|---|
| `open`, the scripts directly in it | 8 of 8 | |
| `open/cluster` | 3 of 3 | |
| `tools` | 13 of 13 | |
| `herds` | 10 of 10 | |
| `stress` | 5 | 1 cut short. The other 4 passed on an earlier build. |
| `bugs` | 5 | 2 fail, 1 not run. The other 74 passed on earlier builds. |
| `finds` | 3 | 2 never run. The rest are under earlier builds. |

| Script | What happened | On 0.7.0 |
|---|---|---|
| `bugs/core/dead_witness` | It fails: two of three nodes do not serve within 45 s, in both its cases. This is a [known issue](../docs/known-issues.md). | Its first case fails too. I stopped it during the second. |
| `bugs/zones/slow_disks_lose_leader` | It fails: no write was acknowledged for 21.1 s. This is a known issue too. | It fails, with 30.6 s. |
| `stress/segments_exhaust_files` | I stopped it after 200 s, while it was still loading. | Not run |
| `herds/restart_with_many_tables` | I stopped its first run after 180 s, while it filled 10,000 tables. With a longer limit it passed in 209 s. | Not run |

On an otherwise idle machine, `segments_exhaust_files`, `finds/history/one_wrong_clock`, and `relay_link_cut` and `spared_tolerance` in `finds/large` then passed on 54706811. [The benchmarks](../docs/benchmarks.md#a-long-history) have `scale`.
`bugs/operating/upgraded_view_of_sys_table`, which needs a build of 0.5.0, was not run.

## The outside cases on earlier builds

Those marked as not run or cut short were left for the released code. The rest ran on 504826cf. These ran on the third run's build instead: `stress`, `herds`, `finds/user`, `large_order`, `large_hole`, `one_wrong_clock`, `large_commits_share_a_round` and `one_copy_kills_smaller_nodes`.

| Folder | Passed | Others |
|---|---|---|
| `open`, the scripts directly in it | 8 of 8, and their controls | |
| `tools` | 13 of 13 | |
| `reports` | 9 of 9 | |
| `inputs` | 28 of 28, by their answers or refusals. Speed was not judged. | |
| `bugs` | 74 | 8 not run |
| `finds` | 31 | 2 outdated, 1 cut short, 5 not run |
| `stress` | 4 | 6 not run |
| `herds` | 0 | 1 cut short, 9 not run |

Controls ran only in `open`. Two recipes in `bugs/leads` read `docs/fields.md`, and were given the page from its new place.

| Script | What happened | On 0.7.0 |
|---|---|---|
| `finds/history/large_order` | It fails, since it wants `_seq` in the order of statements across tables. Rows that show together are numbered table by table, as the changelog says. Every live read saw the whole transaction. | The same |
| `finds/clients/block_meets_rename` | It cannot judge: its pipeline gets no answer before `Sync`. That fits the documented `0A000` for a read between two writes, but I did not look at the error. Its first two checks pass. | The same |
| `finds/history/one_wrong_clock` | I stopped it after 200 s. Its 12 tries until then were off by at most 0.2 s. | Not run |
| `herds/catalog_reads_every_table` | I stopped it after 80 s, without a verdict. | Not run |
