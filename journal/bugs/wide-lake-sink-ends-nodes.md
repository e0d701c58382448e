# An Iceberg sink of wide rows ended one node after another, and one of huge rows stalled

**Found by** a tester of the clients (a model).

**How it showed.** On three nodes of `256m`, a sink of 6,000 rows of 1,500 columns ended its node with a full heap, and then the node that took over. A sink of ten rows of 7.8 MB retried for ever, for lack of 5 MB.

**Cause.** The writer reserved by the size of a row group, but took each batch whole. It also kept, uncounted, a dictionary for each column, each group's part of the footer, and bounds for each column of each file.
The reservation came after the first row was read, when a scan of huge rows had the whole share.

**Fix.**

- Batches are cut to the group's size. A small group is encoded one column at a time.
- The footer is reserved, and counts towards the end of its file.
- Manifests have bounds for the first 100 columns, as Iceberg's own writers make them. A commit takes fewer rows the wider they are.
- The sink reserves before it reads.
- A row of over three groups' size asks the heap, goes uncompressed, and ends its file. That is 1.5 MB at `256m`, and no row at `2g`.

**Cost.** A small node writes a wide table as many small files. Filters on later columns skip no files.

The Kafka sink cuts its batches already, and reserves as it opens. `winnow export` shares the encoding, in a process of its own.

**Test.** `LakeSinkTest.theSmallestNodeWrites…`.
