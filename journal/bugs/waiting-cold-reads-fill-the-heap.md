# Scans that waited for wide cold rows ended a small node

**Found by** a tester (a model). No release had it.

**How it showed.** 32 readers scanned 40 cold rows of 7 MB on a node of `256m`, which ended with a full heap.

**Cause.** We suspected the rows' buffers. A heap dump had 12 MB of arrays, and 93 MB of small objects. A waiting read tries again twice a second. Each attempt noted a request once more for every page that it would bring, and then hung a tree of futures on all those notes, which stayed until the requests ended.

**Fix.** A read notes each request once, and waits for one at a time.

**Test.** `ColdRowsTest.readersThatWaitForManyPages…`.
