# Journal

Each entry records one design decision: the problem, the options with their numbers, and why one won. An entry tells how things
stood when it was written; [the manual](../docs/README.md) tells how they stand now.

[bugs/](bugs) has one file for each bug, named for its symptom, with its cause and what was done about it. [Its index](bugs/README.md) gives the state of each bug since 0.6.0. [Caveats](caveats.md) says which of the manual's warnings were bugs.

## The ledger

- [One immutable ledger state, and parts that reconcile against it](one-state-many-reconcilers.md)
- [Ratis over our own links, and what Ratis does not do](ratis-over-links.md)
- [The relay tree, and what the leader pays as N grows](relay-tree.md)
- [Voters with old or damaged disks](old-disks.md)
- [No timeout decides whether a voter is current](no-timeout-decides.md)
- [Spare voters let a large cluster restart without two machines](spare-voters.md)
- [A restart note lets a bare majority serve](restart-note.md)
- [The users' own certificates](own-certificates.md)
- [Numbered fields, and a level for the cluster](numbered-fields.md)
- [Rolling restarts, and a codec that keeps to the level](rolling-restarts.md)
- [Forgetting dropped names and old times](forgetting-names-and-times.md)
- [No file without a claim on the disk](disk-claims.md)
- [The tiny segments that a crash leaves](tiny-segments.md)
- [A newcomer counts only once it works](joining.md)
- [Coming back costs nothing](coming-back.md)
- [A lost zone](lost-zone.md)
- [A lost zone under load](lost-zone-under-load.md)
- [The waits of a failover, one by one](failover-waits.md)
- [Quick cuts](quick-cuts.md)
- [From durable to readable in one ledger entry](round-path.md)
- [The leader's work in a large cluster](leaders-work.md)
- [The catalog's identities and past](catalog-past.md)
- [Columns change, and stored rows do not](changed-columns.md)
- [Tables from before an upgrade](old-tables.md)
- [Deleting level 1](level-1.md)
- [What the code assumes of its libraries, and which defaults were unsafe](checked-assumptions.md)
- [Four known faults of the JDK and the libraries](library-faults.md)
- [Two builds that both called themselves level 3](level-4.md)
- [Another attempt at the stated limits](stated-limits.md)

## Writing rows

- [The front door: threads, transactions and client memory](front-door.md)
- [Extent logs and the writer](extent-logs.md)
- [A transaction is numbered by one entry](whole-transactions.md)
- [A large transaction is committed by one entry, and numbered by many](large-transactions.md)
- [Writes share a recent read of the catalog](catalog-lease.md)
- [One flow control](flow-control.md)
- [Small statements: pipelining, and a beat for trickles](small-statements.md)
- [The fixed cost of a statement, and what caps the unpaced rate](fixed-costs.md)
- [The path of a small statement](statement-path.md)
- [Feeds that await each statement](eager-feeds.md)
- [Why the heaviest feed fell behind on an idle cluster](slow-acknowledgements.md)
- [A writer's appends start slowly](slow-start.md)
- [Judging while rows are synced](short-rounds.md)
- [One connection that awaits large statements](large-statements.md)
- [Feeds behind a full disk queue](feeds-on-a-full-disk-queue.md)
- [Feeds through a disk's slow spell](slow-spells.md)
- [The top rate](top-rate.md)
- [The heaviest feed's cycle](heavy-feed.md)
- [The tail of acknowledgements](acknowledgement-tail.md)
- [Where the time of ingest goes](ingest-speed.md)
- [Parsing rows](parsing-rows.md)
- [Keys are read exactly](exact-keys.md)
- [Making log blocks early, and packing them](packing-logs.md)
- [Late rows no longer widen a segment's times](late-rows.md)
- [Direct memory on the links](direct-memory.md)
- [What bounds each queue and retry](queues-and-retries.md)
- [Every way in is counted](ways-in-are-counted.md)

## Storage

- [The segment format](segment-format.md)
- [Reading one row, one value, and idle rows](single-rows.md)
- [Freezing and repair](freezing-and-repair.md)
- [A row's way from its append to its segment](rows-once.md)
- [Holder groups with seats](holder-groups.md)
- [Repairing many small segments, and balancing](repair-speed.md)
- [What grows with the number of segments](age.md)
- [Rows expire, and their keys stay](expiry.md)
- [The check of following jobs fails closed](positions.md)
- [Closing periods, and shedding their keys](closing.md)
- [Descriptors, mappings and loops that grew with the number of extents](open-files.md)

## Judging

- [The key index](key-index.md)
- [The shuffle, and how shards catch up](shuffle-and-shards.md)
- [Sums that follow keys from the rows to the index](key-sums.md)
- [Two trade-offs in the key shards](shard-trade-offs.md)
- [Two rounds in the window](pipelined-rounds.md)
- [Keys that travel packed, and how many copies get them](packed-keys.md)
- [Searching the key index in batches](batched-search.md)
- [A cheaper key index: rising keys, narrow runs and flat batches](rising-keys.md)
- [Pacing the key index's merges, and a sieve for each run](paced-merges.md)
- [The key index when memory is short](short-memory.md)
- [Memory for a large key index](filter-reserve.md)
- [Replays of cold keys, and other uneven keys](cold-replays.md)
- [Amendments: superseded sets, or a join at read time](amendments.md)
- [Cheaper syncs, and two trials that were not kept](index-and-sync-trials.md)

## Queries

- [Reading: exactly once, and what to cache](reading.md)
- [The planner: how much of Calcite to trust](query-planner.md)
- [One vectorised executor with PostgreSQL's answers](executor.md)
- [Shuffling between nodes without repeating a row](exchange.md)
- [One store of rows for shuffles and spills](row-store.md)
- [One budget, and queries that take turns](query-memory.md)
- [Nodes share their caches of reports](shared-cache.md)
- [Materialized views are runs of groups on two keepers](materialized-views.md)
- [Projections are learnt from the shapes of queries](projections.md)
- [How keepers keep projections up to date](projection-steps.md)
- [A large cluster splits its new groups once, and a late keeper makes no more work](split-steps.md)
- [A full keeper hands its slices to the next](full-keepers.md)
- [A query finds a projection by what it computes, and races its keepers](projection-reads.md)
- [What a learnt report costs, by segments and by nodes](report-costs.md)
- [An index is a projection of where each value lies](indexes.md)
- [A projection's runs are ordered by day, merged eight at a time, and searched by bounds](projection-runs.md)
- [Large projections are dealt evenly over small machines, and merged once](projection-sizes.md)
- [Making a projection takes one read where segments are small, and many nodes where groups are many](projection-builds.md)
- [One rule for readers](scheduler.md)
- [A herd is planned a few at a time](planning-herds.md)
- [Small appends wait for earlier ones](self-clocked-appends.md)
- [Totals by value](totals.md)
- [Keeping which resends differ](kept-differences.md)
- [The first hundred of two million groups](top-groups.md)
- [Where a look-up waits](look-up-latency.md)
- [Reads that failed on healthy nodes, and slow restarts](failed-reads.md)
- [Heavy queries at the real size](heavy-queries.md)
- [Wide joins, beside DuckDB](analytic-joins.md)
- [Joins on the row store, and the reconciliation suite's roofline](joins-on-words.md)
- [Queries that were slower than in 0.5.0](slower-than-0.5.md)
- [Joins that need not make all pairs](joins-without-pairs.md)
- [A window partition or a percentile's group of any size](large-groups.md)
- [Windows without sorting text, and the best row of each key](windows-and-best-rows.md)
- [Formatting long results](long-results.md)
- [Exporting Parquet at the machine's speed](parquet-export.md)
- [Where order shows in an aggregate](order-in-windows.md)
- [Subqueries that can fail](guarded-subqueries.md)
- [Each volatile call has an identity](volatile-calls.md)
- [Views and rights](views-and-rights.md)
- [A catalog query lists only the tables that it asks about](catalog-queries.md)
- [Unread rows wait on disk](unread-answers.md)
- [A read of groups is a part of its query](reads-belong-to-queries.md)

## Files, backups and other ways in

- [Loading files, and backups](files-and-backup.md)
- [A load checks all files first, and finds trailers by their structure](load-checks-first.md)
- [One reader of delimited text](one-csv-reader.md)
- [A restore that keeps its numbers, through many nodes](restore-keeps-numbers.md)
- [Continuous backup: segments as they are, and a chain of checkpoints](bucket-backup.md)
- [Cold rows: a stub, and the rest of its segment in the bucket](cold-rows.md)
- [Reading Kafka without losing rows or nodes](kafka-offsets.md)
- [Sinks: the target keeps the position, and the ledger brackets it](sinks.md)
- [One mapping for JSON, Avro, Protobuf and FIX](fields-and-formats.md)
- [What tools ask of the catalog, and workbooks](tools-and-workbooks.md)
- [RETURNING, and what more tools needed](returning-and-tools.md)
- [Constants and deletions in a map, and logins that end](deletions-and-logins.md)
- [Every way in, on other tables](ways-in.md)
- [Totals: a word in the key, and no sums over HTTP](totals-by-a-word.md)
- [Files as people and programs save them](variants-of-files.md)

## Large clusters

- [Scale: what broke on the way to 600 nodes](scale.md)
- [A tenth of the full size](sixty-machines.md)
- [Projections on 60 machines, and at full size](projections-on-many-machines.md)
- [Climbing to the full size: where the time goes now](climbing-to-full-size.md)
- [The fixes of late keepers and of a lost zone, on 200 machines](late-fixes-on-200-machines.md)
- [Catching up after a lost zone](catching-up-after-a-lost-zone.md)
- [A leader without idle time hands over](slow-leaders.md)
- [A tenth of the cluster, with the hardest keys](tenth-with-random-keys.md)
- [The whole cluster: 40 billion rows](whole-cluster.md)
- [Earlier runs on many machines: their figures](earlier-large-runs.md)
- [The first reports on 45 machines](cold-readers-on-45-machines.md)
- [Overload in a large cluster](overload.md)
- [Late rounds in a large cluster](late-rounds.md)
- [Each node judges whether it lags](slow-machines.md)
- [Partial partitions](partial-partitions.md)
- [A cold cluster under sudden load](cold-start.md)
- [Cold nodes on one core](cold-nodes-on-one-core.md)
- [The first seconds of the top rate and of awaited batches](first-seconds.md)
- [A cold node's first reports](cold-reports.md)
- [A rehearsal before the first row](rehearsal.md)

## Tests

- [Where the time of the checks goes](check-time.md)
- [What seven testers found in 0.8.0, and the leads that are left](testers-of-0.8.0.md)
- [The simulation](simulation.md)
- [A newcomer's trial of the manual](newcomers-trial.md)
- [The promise check](promise-check.md)
- [The promise check: changes of voters, crashes and times](promise-check-of-voter-changes.md)
- [The promises of 0.8.0, checked against recorded clients](release-0.8.0-promises.md)
- [Tests get the cores that their limits assume](steady-checks.md)

## Benchmarks

- [The benchmark's design](benchmark.md)
- [The baseline, and the runs behind the benchmarks page](baseline.md)
- [One node beside ClickHouse](one-node.md)
- [Other query shapes, beside ClickHouse](query-shapes.md)
- [The runs behind the benchmarks of 0.2](benchmarks-0.2.md)
- [The runs behind the benchmarks of 0.3](benchmarks-0.3.md)
- [The figures of 0.3.0](figures-0.3.md)
- [The benchmarks of 0.4.0](benchmarks-0.4.md)
- [The benchmarks of 0.6.0](benchmarks-0.6.md)
- [What the fixes of 0.7.0 cost](benchmarks-0.7.md), and [its figures](figures-0.7.md)
- [0.8.0 in progress, beside 0.7.0](benchmarks-0.8.md)
- [The upgrade from 0.7.0, and the outside cases, before 0.8.0](release-0.8.0-upgrade.md)
- [What the fixes of 0.5.0 cost the main job](cost-of-the-fixes.md)
