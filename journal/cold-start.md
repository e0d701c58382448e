# A cold cluster under sudden load

## The problem

68 and 204 nodes on 68 cores stopped for 45 to 120 s when the feeds and readers arrived at once (`scale.md`). The same
shows on one machine with 40 nodes of 300 MB on 8 cores, with TLS:

```sh
winnow bench --url U --rate 5k --rows 150k --feeds 40 --linger 200 --readers 100 --active 20 --poll 200
```

Counting each kind of message showed three loops, in each of which slowness made more work:

- A slice was overdue after 160 ms, while a round took 300. Each node then asked holders for 509 slices in 30 s, and so
  dialed every other node, instead of its 12 neighbours in the grid.
- Those handshakes made holders lag, so writers closed extents and dialed new holders.
- The leader went on making a round every 20 ms, each of which costs every node a dozen messages whatever its rows.

## What was tried

One run each, in this order, each keeping the changes above it. The 8 cores were saturated in all of them.

| Change | Thousand rows/s in the first tenths (5 offered) | Extents closed for lag | Links a node | Due to readable, p50 and p99 ms |
|---|---|---|---|---|
| 0.1.0 | 1, 8, 403 | 304 | | 1,008, 1,467 |
| TLS on BoringSSL | 2, 14, 11; and 2, 29, 35 | 96; 84 | 77 | 672, 965; 710, 1,107 |
| Chase after 700 ms; two rounds open at most; a slow poll of the voters is not repeated at once | not kept | 5 | 47 | 595, 866 |
| The same with one round open (dropped: it stops judging from overlapping the commit) | not kept | 8 | 49 | 493, 800 |
| Rounds of up to 2N ms; writers more patient; each segment read at one home | 6, 5, 5 | 0 | 31 | 479, 975 |

**BoringSSL** matters because the JDK's elliptic curves and AES-GCM are slow until the optimising compiler has reached them,
and a small node never runs that compiler. The link thread fell from 3.8 to 2.6 CPU-seconds a node. The earlier guess, that
handshakes needed a thread of their own, had the right cost and the wrong cure.

What is left has a flat profile: the link thread is 35% of the CPU, with no frame over 2%. So only fewer messages help.

## With real rows: 20 nodes of 1 GB on 8 cores, 100,000 rows/s

A fourth loop showed. Each request for an overdue slice made its holder read and hash the whole slice again, on the thread
that sends new ones, and was repeated while it still waited. Each node asked 1,219 times in 30 s, the shuffle cost 12 s per million
rows, and acknowledgements were up to 21 s late. Now a second holder stands by at every size, which costs at most twice the
work, and shards ask only much later. The same run then asked for none, and acknowledged within 3.6 s. It still did not hold its rate,
with 42% of the CPU in the compilers.

**Lower priority for scans was wrong.** With the scan threads at nice 10, alone or with the optimising compiler, the poll for
new rows starved: it saw them 15 to 26 s late at the median, against 2 s.

## Less inlining

The optimising compiler's CPU on one node of five, in the first 68 s of the main job, one run each on a shared machine:

| Options | CPU-seconds |
|---|---|
| The JVM's defaults | 33.8 |
| `MaxInlineLevel=5` | 31.8 |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 20.6 |
| Lower limits still, or a list of methods not to inline | 17.8 to 19.8, with slower queries |

## The ahead-of-time cache: measured, and not used

JDK 25 can store loaded classes and method profiles from a training run. 8 nodes of 1 GB on 4 cores, CPU-seconds a node,
one run each:

| | To start | Through 15 s of load | Of which the optimising compiler |
|---|---|---|---|
| 0.1.0 | 5.5 | 13.7 | 5.1 |
| With the cache | 4.2 | 12.1 | 4.5 |
| BoringSSL, no cache | 4.0 | 11.6 | 4.1 |
| BoringSSL, and a cache with linked classes | 3.1 | 10.5 | 4.5 |

It saves about a second of class loading and none of the compiling, which is the larger cost. Linked classes also need the
incubating Vector API to be left out, and the 75 MB cache fits only the JDK and jars that made it, so every installation would
need a training run. That is too much machinery for a second.

## Compiler options on one core: none kept

One cold node on one core took 3 million `random` rows from eight connections. Four nodes ran side by side, on a machine so busy that
only those of one turn compare. Left alone it used 17 to 26 CPU-s, a quarter of it in the compilers.

| Option | CPU-s, against the defaults |
|---|---|
| Four optimising threads, for a larger share of the core | 8 to 12% more: they compiled twice as much, and the rest fell by only a tenth |
| Thresholds for the optimising compiler 3 to 50 times higher | A quarter less compiling, and no less in all |
| No optimising of running loops; less unrolling; less inlining by the quick compiler; profiling later | No difference |
| The quick compiler alone | About a quarter less for these first rows in three runs of four, but warm parsing takes 2.5 times as long |

## Where a cold start's time goes

Two nodes on an 8-core machine, `random` keys at 1 M rows/s with readers, the first 18 s: the compilers took 26% of the samples, first
touches of fresh memory about 15%, scans 19%, and the interpreter only 7%. The scans ran compiled code. Early in a run every report is
of today's logs, which have no totals and no cache.

The latest row, in seconds, on four such machines. They differ more than the options do.

| Option, by itself | | | | |
|---|---|---|---|---|
| None | 9.6 | 1.3 | 9.1 | 10.0 |
| Nice values for threads, as in large clusters | 14.5 | 5.6 | 14.9 | 19.2 |
| Rehearsing until the first row | 6.9 | 4.7 | 10.1 | 10.3 |
| `Tier3DelayOn=1` | 6.7 | 2.0 | 8.3 | 17.1 |
| `AlwaysPreTouch`, 700 MB | 2.3 | 2.4 | 8.5 | 15.9 |
| Seven compiler threads | 3.8 | 1.5 | 9.0 | 11.7 |
| Lower thresholds for the optimising compiler | 12.1 | 2.4 | 20.6 | 19.4 |

None was adopted on this evidence. [Capping the scans](heavy-queries.md) is what helped.
