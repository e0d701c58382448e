# Four known faults of the JDK and the libraries

Each had only been read about. The question for each was whether Winnow can reach it.

| Fault | Reachable? | Done |
|---|---|---|
| JDK-8380060: with compact object headers, the compiler zeroes the start of some array copies | Perhaps | The flag is off |
| JDK-8373120: a virtual thread stays blocked for good | Not by the server's code | A rule keeps it so |
| RATIS-2902: an I/O error in cutting the log is ignored | Yes, and harmless | A test |
| Hardwood 1.0.1 gives wrong NULLs | Yes, by one old encoding | It is refused |

## Compact object headers

On 25.0.3 a small loop of `substring` gives spoiled strings with the flag, and none without. No spoiled value was seen in a node, whose two inlining limits hide that loop's fault.
But they were chosen to save compiling, and say nothing of other call sites. So the flag went, and the limits stay.
Turning it on by version was the other option. No JDK with the fix was at hand to try, and vendors take up fixes at different updates.

An object's header is now 12 bytes in place of 8. Rows, keys and columns lie in large arrays, and the memory budgets' allowances for an object are round figures of 64 bytes or more, which were not changed.
The cost in speed was not measured.

## A virtual thread that stays blocked

The JDK's test of the fix shows the trigger: two timed `Object.wait` calls in a row on a virtual thread, of which the first is notified. Corretto took the fix ahead of 25.0.4, so Temurin 25.0.3 is taken to lack it.
Our own probe of that pattern did not hang in 297,000 rounds.

The server never calls `Object.wait`, and `ImportsTest` now forbids it. A session's virtual thread reaches it through Netty once, as TLS starts, and without a time limit. The other libraries were not searched for it.
The fault is a hang, and spoils nothing. Demanding 25.0.4 would have shut out the only JDK that Winnow is tested on.

## A cut of the Raft log that fails

Ratis's log worker ignores an `IOException` from a task that ends below its last written index, which a cut of a conflicting tail does. The source of 3.3.1 is the same there, so an upgrade would not help.
The fear was a follower that acknowledges new entries while its files keep the old ones.

It cannot. The failed cut leaves the last written index where it was, and a cut comes only with an entry to write. That entry fails the worker's check that it is the next, and Ratis closes.
The append is not acknowledged, and the voter starts again from its files. `RaftCallsTest.anAppendWhoseCutFailsOnDisk…` shows this on a real server, with a folder in the place of the log's file.

## Hardwood's NULLs

We went by the library's issues, the draft of the notes for 1.1.0, and both versions' sources. The final notes were not at hand.

| Fixed in 1.1.0 | In Winnow, with 1.0.1 |
|---|---|
| Levels in `BIT_PACKED` are read as RLE | Reproduced: [a page of NULLs](bugs/parquet-page-read-as-nulls.md). Now refused. |
| A Java writer's `INTERVAL` column is taken for one of NULLs | Reproduced as an error at the first value, and not as NULL. A known issue. |
| A page with fewer values than its header says gives an earlier page's | Read, not tried. `ParquetPages` compares the header's count with the footer, and the page's checksum covers its body. Damage to a page without a checksum can give any value in either version. |
| Filters give wrong rows | Winnow passes none. |

To look for others, 1.0.1 read 120 files from pyarrow, with 3.8 million rows. They mixed sparse, dense and long runs of NULLs, groups, lists beside them, both page versions, and plain, dictionary and delta encodings. Every value was right.

**Not upgraded.** 1.1.0 was tried when [damaged pages](bugs/parquet-damage-loads.md) were shown to load, and refuses every file of fastparquet. Both versions refuse a page whose count of NULLs is -1, which parquet-java before 1.18 writes when statistics are off.
