# A transaction is numbered by one entry

In 0.3.0 each table's rows were a write of their own, and each change to the catalog an entry of its own. A debit and a credit were
unbalanced in about one read in seven, a replaced table was seen empty, and a COMMIT that timed out had already dropped the old table.
The options below were weighed on paper. Only the chosen ones were built.

## Where the parts wait

| Option | Cost |
|---|---|
| An extent for each part, closed by the commit | Two files, two entries and two segments for a transfer of two rows. |
| The session proposes the numbering itself | It passes the leader's flow control, and each transaction is a round. |
| **Ordinary extents, and a joint report** | An extent's later rows wait until the part before them is numbered. |

An extent is numbered as a prefix, so its writer controls what can be numbered by what it reports. Its own reports stop short of a
part. A `Joint` names a length in each extent, covers all transactions that are ready, and is void if any of those extents has closed.
After a failover only the lost part moves. The first plan closed every extent of the transaction, and proved needless.

Two transactions in opposite orders in two tables would wait for each other. So all whole writes of a node count as one feed, whose
order a table's writer already keeps through failovers.

## Tables

A table's id is the index of an entry, so one entry cannot make two, and rows need the id before the commit. CREATE TABLE therefore stages
the table at once under a hidden name. To shards, freezing and repair it is an ordinary table, which is why a transaction of any size can
fill it. A reserved id without a table was the alternative, but shards take an unknown id for a dropped table and forget its keys.

The catalog changes when the rows are numbered, and they are readable only when they are covered. Changing it at coverage would have meant
two catalogs in the state. Instead a read that sees the change waits for that watermark, which is usually one round.

## The past

| Problem | Choice | Rejected |
|---|---|---|
| In an idle cluster, the old table and the new one are read at the same watermark | Remaking a name writes one row to a hidden table, which it also drops | Refusing that watermark for the new table, which breaks backups and the usual recipe. A gap without a row, which every shard would have to learn. |
| A made-up `as_of` can fall inside a statement, or between two parts | The round's bounds are a stamp, and the number is lowered to its start. At first only rounds with joint reports had one, and plain statements could be split. Now every round with a slice of several rows has one: 11 bytes on each voter, less than one row. | Refusing every number that is not a watermark: it needs the same record, and breaks more programs. Statement bounds in the segments: a read for each `as_of`, and a new format. |
| An entry's time is taken before its commit, which under faults took over a second | An entry tells when the leader first saw the last watermark. While that is untold, the clock stands. An idle leader adds one entry for it after 100 ms. | Moving a slow entry's stamp afterwards: it may have been merged, or have answered already. |
| Stamps grow for ever | Pages on the voters' disks | A hidden table, whose rows would move the watermark of an idle cluster. A file on every node. |

A stamp first carried the leader's clock. Stamps never fall, so one jump ahead would have stopped them until that time. They now carry the
median of the voters' clocks. Refusing the doubtful times instead would have let a jump back spoil answers that had been given.

The promise check found one wrong guess: a table that was made along with its rows was empty at earlier watermarks, which is half
of its transaction. It is refused there now.

## How it is checked

`WholeWritesTest` sends plain and whole writes of ten rows each through crashes, pauses and cuts, with extents of 150 rows, and no
entry may leave a count that ten does not divide. `winnow promises --transactions --moments` does the like with real processes.
