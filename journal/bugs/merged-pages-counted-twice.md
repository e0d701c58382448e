# Merged pages were counted twice

Above 32 nodes, the cache of aggregates merges the relays' pages as they come. If a merge exceeded 1.5 MB, it passed on that merge and the rest of the stream.
But `Pulled.takeStart` had left the merged pages in the stream, so about 6 MB of partial aggregates counted twice. Such an answer was never cached.

The bug came with commit 61b72c5f, and is in no release. No test reached the loop, which needed a large cluster. It is now `MergedPages`, which
`MergedPagesTest` runs by itself. Each merge also stayed reserved until the query ended, and now only the latest does.
