# Scale: what broke on the way to 600 nodes

The plan was 5, 20 and 60 machines, then 600 nodes. Only 17 machines of 4 cores could be had: three requests for more
found no capacity. So larger clusters ran as several processes on each machine, and 600 nodes ran only in the simulator.
The current figures are in `docs/sizing.md`.

## The pace of rounds

A round has a fixed cost on every node: an entry to apply, a message to each shard copy, and a verdict. At first entries
were 2 ms apart plus 1 ms for each 1,000 rows, up to 10 ms. A profile at 1 M rows/s put the ledger's and the sequencer's
threads at 10% of node CPU. Rounds now lengthen with rows and with the number of writers, up to 16 ms, and a later profile
at 2.2 M rows/s had them at 4%. The two profiles differ in more than this change. A lone client still gets 2 ms rounds.

## Placement was quadratic

The first simulation of 600 nodes did not finish in 80 s. A profile put 96% of the time in the function that says whether
key shards are in place, which laid out the whole map afresh, and which the test called after every event. Both were fixed.
`sys.coverage` calls the same function.

## A cold cluster collapses under sudden load

With 204 nodes on 68 cores, starting 200 feeds and 30 readers at once stopped the ledger for 45 s. Each node opened about
250 links, and the link thread was its busiest by far (13.6 s of CPU, against 3 s for the ledger's). Writers saw their
holders lag and closed extents (111 times on one machine), each close and open is an entry, and the leader was sending
12,900 messages a second. Voters missed heartbeats, and leaders stepped down.

**A wrong guess.** I blamed TLS handshakes on the link thread, moved them to a thread of their own, and let a new link wait
20 s instead of 4 s before redialing (commit f295945). The next run was worse: two minutes, and the feeds gave up.
Handshakes took 6.6 s of that node's CPU and the link thread still took 16.9 s, while the machine's network tunnel took more
than any node. One run each cannot say that the change did harm, but it shows no gain, so it was reverted.

The same cluster, once warm and without active readers, held the rate after 15 s, and passed the promise check while the
leader and three more nodes were killed (both on f295945). So the steady state works and the way into it does not. The same
showed with 68 nodes on 68 cores, where compilers were the largest user of CPU.

Not tried, in the order I would try them:

1. Give the ledger's traffic its own thread and priority, so that a saturated node still votes on time.
2. Limit how fast the cluster opens and closes extents. Moving away from a slow holder is useless when all are slow, and it
   feeds the overload.
3. Keep followers from falling back on the leader when their relay is slow, which is the likely source of its 12,900
   messages a second.
4. Warm nodes before they serve, with an ahead-of-time cache.

## The catalogue

A segment costs 50 bytes in a snapshot, as planned, but 255 on the heap after a snapshot is read, since each has its own
list of holders and a tree node. That is 10 MB at 40 billion rows and 105 MB at 400 billion, so holder lists need sharing
only for the larger. A read still lists every segment (1.3 ms and 20 ms) instead of planning by holder set.
