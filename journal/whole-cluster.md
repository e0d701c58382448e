# The whole cluster: 40 billion rows on 600 machines

## The question

Do 600 nodes of 2 GB, page cache included, hold 40 billion rows with five copies, and serve the feeds and 3,000 readers through each fault, with every answer right?

No smaller cluster can say. A report's fan-out, the ledger's size and the leader's work grow with the cluster, and only at this size do keys share a 64-bit hash.
The last run on 600 machines had 1.2 billion rows, no cap on the page cache, and unchecked reports.

The machines can be had for about 85 minutes, once. So three smaller questions come first, for 40 machines, the fewest with the overlay in whole holder groups:

- How fast does a machine load `venue` keys from one even feed, and does it pay to pipeline? The load must reach 31,000 rows/s for each worker to fit.
- How much disk does a row take?
- Does `Relief` end the late reports of [the tenth](tenth-with-random-keys.md)? Only separate machines differ in speed as those did.
