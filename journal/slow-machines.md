# Each node judges whether it lags

**The problem.** With one follower of three running for 30 ms in every 330, the other nodes' feeds fell to a tenth of their rate with it dead, and
nothing named it. Only writers judged holders, each by single appends, and with a limit that the slow holder's own lag raised. Nothing judged a slow relay or leader.

## Options

| Option | Outcome |
|---|---|
| Each part judges its own peers | Not built. It takes five mechanisms, each node learns anew, and a node that is given no work cannot show that it has recovered. |
| Nodes accuse each other, and the leader counts | Not built. A node that pauses accuses everybody, and a slow leader would judge itself. |
| Acknowledge on F + 1 of the holders | Not built. From five nodes on, F + 1 is all of them. |
| Each node measures itself, compares with four peers, and marks itself in the ledger | Chosen. It costs five small calls and two syncs a second, at any size. [The manual](../docs/operating/slow-machines.md) has the rules. |

## Gains

Three nodes on three cores, with two feeds that await 2,000 rows at a time. Thousands of rows a second:

| One follower | Before | After | With it dead, after |
|---|---|---|---|
| Pauses for 300 ms, over 20 s that include noticing it | 22, 24 | 225, 305, 286 | 351, 486, 386 |
| Shares its core with eight busy loops | 23, until marked | 187 | |
| Receives at most 0.6 MB/s | 31, until marked | 250 to 289 | 276 |

In 600 simulated nodes, of which the leader, a relay and eight workers were slow, all ten were marked within 6 s. A count of all rows then took 19 ms at the
median, against 202 without marks. Rows became readable in 230 ms, against 329. The p99 of acknowledgements stayed at 590 ms; the slow nodes had feeds of their own.

## What went wrong on the way

- **Overload was taken for slowness.** Of 120 simulated nodes that were all short of processor time, the slowest twelve marked themselves: a full core's
  delay is a hundred times that of a half-full one. Their work overloaded the next. Holder sets rose from 21 to 31, and the longest wait until readable from 1.1 to 2.2 s.
  No factor between delays separates the two cases, but the processor time that a node gets does. With that rule, none was marked in six runs.
- **Key ranges had a judge of their own.** Under an unpaced load on 60 machines, ranges left healthy nodes and came back. With one busy node among 40 simulated ones,
  the key map changed nine times in 18 s. A copy that still advances now moves soon only if its node lags, and the map did not change.
- **A narrow incoming link went unseen.** A node's own calls do not queue behind the rows that others send it. Each call now carries the caller's last round trip.
- **Moderate slowness is still marginal.** Nodes that ran for 10 ms in every 100 were marked among 5 nodes, but not within 15 s among 40, even once
  time counted in full from 40 ms over the limit, in place of 100. Their timers are late by only about 45 ms on average. The watermark stood for at most 1.0 s.

## Freezes are not lateness

A node that had been frozen three times added 8 s to all its waits, so as the next leader it marked nobody down for that long. A freeze that follows a time without
lateness no longer counts. With the leader and one more of five frozen again and again, on three cores:

| The watermark stood for | Median | The worst three |
|---|---|---|
| Before, 13 freezes | 1.3 s | 9.9, 10.4, 11.0 s |
| After, 15 freezes | 0.9 s | 1.5, 1.5, 2.3 s |

The 2.3 s came in the cluster's first 40 s, and was not traced.

## Disks that are slow only to read

Such a node synced promptly, so it was not marked. Its turns ended by the clock with little done, so no page was late either.

The probe now drops its page from the cache and reads it back. Timing real reads was the other option, but they differ in size from node to node, and stop once a node is spared.
A disk that serves that one page from a cache of its own still goes unmarked. So each coordinator also measures its holders and relays, by the time that a page took over the processor time in it.
Rows a second would have needed a figure for each kind of query.

| Two of three holders cover 1,000 rows in each second, in the simulator | The scan of 50,000 |
|---|---|
| Before | Over 10 s |
| A free holder that is four times as quick, or not yet measured, takes the rest | Under 10 s; with one slow holder, under 2 s |
| The next scan, with one slow holder | Under 0.1 s |

The choice of relays has no test of its own, and shuffles go only by the mark.

## Reads of `latest.*` and of views

When all copies of a key range were silent, each holder waited 4 s for them, and the coordinator then tried the next, for 33 s in all. Now the second such refusal ends the read. One is not enough, since that holder alone may be cut off.

Failing over needed nothing more than [the race of keepers](projection-reads.md#the-read). Five nodes on four cores took 5,000 amendments a second. The longest call on the other nodes, in seconds, in one run:

| Event | Writes | Plain scans | `latest` | A view | A view of `latest` |
|---|---|---|---|---|---|
| The first keeper is paused | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 |
| Another follower is paused | 0.5 | 0.5 | 0.6 | 0.02 | 0.2 |
| The first keeper is killed; it returns | 0.04; 0.1 | 0.03; 0.8 | 0.03; 0.8 | 0.02; 0.2 | 0.04; 0.2 |
| The leader is stopped in order | 0.3 | 0.03 | 0.1 | 0.2 | 0.1 |
| The leader is paused | 1.3 | 1.3 | 1.2 | 0.8 | 0.8 |
| Two are paused | 0.8 | 0.5 | 0.6 | 0.5 | 0.5 |
| Two are killed; they return | 0.7; 1.5 | 0.02; 1.3 | 0.08; 1.6 | 0.05; 0.2 | 0.03; 0.5 |
