# The heaviest feed's cycle, and the 7% that 0.8.0 had lost

## The problem

Offered 3 million `random` rows a second, [0.8.0 took 7% fewer than 0.7.0](benchmarks-0.8.md), at about the same CPU a row. Such a run ends when its heaviest feed does.
That feed has one connection, and must get 50,000 rows acknowledged every 98 ms. So the loss had to be a wait.

## Where the time goes

A temporary patch logged the clock at each stage of that feed's statements. Five nodes on an idle 32-core machine ran `winnow bench --keys random --rate 3M --rows 54M`, the builds in turn, three times.
These are mean ms in the third 5 s. The first run of 0.7.0 was also the machine's first, which is always its worst.

| Stage | 0.7.0 | 0.8.0 before | With early keys and verdicts |
|---|---|---|---|
| Read and parsed | 14.0, 11.6, 12.3 | 13.2, 13.3, 11.2 | 12.6, 12.6, 13.1 |
| Durable | 14.3, 8.9, 10.3 | 9.4, 8.7, 9.1 | 10.8, 10.3, 9.7 |
| In a committed round | 18.8, 15.7, 16.2 | 18.6, 17.8, 15.1 | 19.6, 16.4, 18.3 |
| Two copies of each range have begun on its keys | 15.2, 8.8, 10.5 | 10.8, 10.9, 10.5 | 7.2, 7.0, 7.1 |
| They have answered | 14.0, 5.2, 6.0 | 11.1, 8.1, 8.5 | 4.1, 3.7, 3.9 |
| Covered | 20.9, 14.7, 15.5 | 16.3, 16.8, 14.2 | 16.7, 16.0, 15.5 |
| The client has made the next | 14.6, 11.5, 11.8 | 13.7, 11.7, 11.7 | 13.6, 13.3, 12.6 |
| The whole cycle, with 1 ms for admission | 113, 77, 83 | 94, 88, 81 | 86, 80, 81 |
| The cycle in the first 5 s | 345, 186, 187 | 271, 252, 175 | 265, 203, 191 |
| M rows/s | 2.44, 2.98, 2.91 | 2.68, 2.74, 2.93 | 2.76, 2.91, 2.96 |

**What was lost is the time of the [keys' sums](key-sums.md).** Only two stages had grown, by about 4 ms together, and those are the two that check keys: the holder's second reading, and the copy's reading back.
Their threads took 6 CPU-seconds more for judging, 4 for reading keys and 3 for merges, of about 500. Parsing, syncing and the ledger's commits were as before,
which clears direct writes, light loops and the end of the beat. The object headers were not tried apart.

Two more things show. The ledger is never idle: a commit takes 9 to 11 ms, and the statement waits for three. And the first 5 s put the feed 2 to 3 s behind, which it needs the rest of the run to make up.

## What was changed

No check was dropped. Both were moved off the statement's way.

**Early keys.** A writer reads and packs the keys of 2,048 rows or more once they are durable, while the ledger makes their round. The round takes the packs that lie within its slice, and reads the rest as before.
By itself that is the fourth row, 3.6 ms.

**Early verdicts.** The losers are known when half of the judging is done. The rest enters the winners, reads them back and now and then writes a run. A copy now answers in between,
if a sibling or a recheck must confirm it. A range's only copy does not, since reading back is all that checks it. By itself that is the fifth row, 4 to 7 ms.
The cycle gained less than the 8 ms of the two, because verdicts that are ready wait for the commit under way.

**Young runs are not merged among themselves** while the filter is strong. A key was written to a run at its flush, again in a merge of four, and again on its way to the disk.
The middle step spared only the 1 key in 100 that is searched for some two probes. One thread judged 20 million keys in each of three shards, on a busy machine, in ns a key:

| | Until the verdict | Entering | Merges and filter |
|---|---|---|---|
| Before | 123, 126, 116 | 125, 122, 114 | 114, 115, 101 |
| After | 125, 131, 128 | 121, 125, 124 | 80, 80, 83 |

**Drills at the start.** The [rehearsal](rehearsal.md) begins once the ledger is up, and spends its first seconds on planning. A lone node had rehearsed 11,622 rows when its load came.
Now a node with 8 cores takes made-up rows and keys through the parser, the log's and the segment's encoders and the index from its first moment, on two threads.
One node that was told of 8 cores, and had 4 busy ones, then took 16 million rows:

| | Without | With |
|---|---|---|
| CPU-s per M rows, `random` keys | 2.53, 2.61, 2.14 | 2.04, 2.03, 2.09 |
| The same, `venue` | 2.12 | 1.63 |
| Seconds from its first log line until it served | 1.0 to 1.1 | 1.6 to 1.7 |

That moves work to where nobody waits, and saves none. A warm node gains nothing.

## All together

Commits bb86c112 and 4799d0ab took turns at `--keys random --rate 3M --rows 75M`, both with the tracing patch. The newer one also learns projections, whose steps took 15 to 22 CPU-seconds.
In the runs marked * the host kept the cores waiting for about 150 s, so only the first and the last pair compare. Every checked answer was right.

| | 0.7.0 | Now |
|---|---|---|
| M rows/s | 1.89*, 2.11*, 2.76 | 2.12*, 2.60, 2.66 |
| Held | The last | The last |
| CPU-s per M rows | 8.6*, 7.3*, 6.1 | 8.1*, 7.1, 7.2 |
| Bytes written to the disk for a row | 274, 278, 277 | 278, 281, 280 |
| The last pair's second 6 s: keys and verdicts, ms | 17.2 | 14.3 |
| The same: its round's commit and its covering | 33.4 | 37.5 |
| The same: the whole cycle | 86 | 92 |

**So the two stages are now shorter than in 0.7.0, but the rate is not shown to be back.** In the one quiet pair it was 4% lower, with two more cores busy and slower commits.
One run at 3.5 million for 90 million rows took 2.58, and was not held. So the highest rate held is 3 million, for 75 million rows. The aims of 5 million and 220 bytes are missed.

`winnow bench peers` was not timed on 8 idle cores. On 4 busy ones, where no drill runs, 15 million rows loaded at 1.39 and 1.48 million a second, and ClickHouse's at 0.69. That is twice, and the aim is four times.

After about 18 s the disk's burst was spent, and in the runs at 3 million the ledger's sync went from 3 to 8 ms up to 11 to 20. Before that, in the last run, a commit of 11.6 ms was made of these:

| To the voter's thread | Until the deciding follower is called | There | Its Ratis | Its sync | Back | To the applier | Applying |
|---|---|---|---|---|---|---|---|
| 0.8 | 2.2 | 1.9 | 0.7 | 3.2 | 1.4 | 0.8 | 0.7 |

The threads on that way waited longer for a core than they ran, although a third of the cores were idle on average. The second step is the one to try next: a follower that was not needed
rests for 30 ms, so a commit mostly waits for both of two followers, and not for the faster two of four.

## What failed, or was not built

| Idea | Outcome |
|---|---|
| The disk is why a commit takes 10 ms | A wrong guess, at least on the development machine. Beside 750 MB/s of writes, a small sync took 1.5 ms. Writing behind in steps of 256 or 128 kB made that 1.4 and 1.2, and was not kept. |
| Two proposals under way | Not built. Ratis's calls to a follower stay in turn, and rounds are 16 ms apart, so the arithmetic gives today's 43 ms again. |
| The filter reads and writes each word once | No gain that could be told from noise. It waits for memory. |
| The compilers and upkeep run only on idle cores | On 4 full cores the rate fell to a third, since nothing got compiled. |
| The JVM's default inlining, for the index | 3 to 14% less CPU, within the noise, and [two thirds more compiling](cold-start.md#less-inlining) |

**Fewer judges** were weighed again, and do not pay. A copy that stands ready spares only the search, which is 7% of the index's CPU while its files are cached. For two copies of five that is under 1% of a node's.
On [60 machines](tenth-with-random-keys.md#what-caps-the-unpaced-rate) with the index on disk, judging grew from 11 to 20% of a core that was 79% busy. If all of that is searching, two copies that stand ready
would free 4 or 5 points, at the end of a load only. Against that, each range would wait for two of three copies, not two of five, and a round waits for the worst range.
If one node in 20 is slow at any moment, that delays 8% of the rounds over 12 groups, and 58% over 120. Today it is under 1%. These are estimates.

**A row is still written as often.** The [designs](top-rate.md#what-was-not-built) that reach 220 bytes need new formats for logs and segments, and make more new blocks, which is what this disk lacks.

## With other features

No file or message changed, so a half upgraded cluster, backups, rights, clocks and the past see nothing of this.

| | |
|---|---|
| Amendments | A copy has recorded what a round superseded before it answers. A read of `latest.*` waits until the winners are entered, as a look-up does. |
| Closing, changed columns, swaps, a dropped table | Rows that are never numbered leave early keys behind. Those go with the writer's next large report, and hold at most a quarter of `judge.inboxBytes`. |
| A range moves or splits | Keys that were packed by another map are read again. |
| Expiry | A copy that may have met spent keys still gives no verdict. |
| A full or failing disk | A copy can now answer a round that it then fails to store. It goes back to its checkpoint, as after a crash. The drills need 2 GB free. |
| One copy left | Its recheck waits until the round is entered and read back. |
