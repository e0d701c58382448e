# A job that followed a table counted trades twice, or missed expired ones

**Found by** the clients tester (a model), and by the tester of the manual's caveats (a model).

**How it showed.** With no error, a job

- had 2,000 for 1,000 when the table was swapped between its read of `named_since` and its read of the rows, and always if it did not ask;
- had 2,100 for 1,600 after a restore;
- missed ten expired rows when it went by `arrival_time`;
- counted an amended trade twice if it ignored the column `unknown` of the manual's query.

**Cause.** A position was checked only against the floor, and only as a bound on `_seq`. A read of `sys.tables` did not fix its block's watermark.

**Fix.** `VoidPositions` checks a position against the floor, the name's earlier tables and the gaps of restores. `ArrivalBound` tries a comparison of arrival times on both ends of the
expired rows, so it needs no list of functions. `sys.tables` fixes a block's watermark. The manual's query fails on an expired version.

**Wrong guess.** That every position below `named_since` is void. A plain rename raises that too, and so does a table's making with rows.
The first fix also overlooked a view that is pointed at a copy, which its tester (a model) found. And it refused the query of `RETRY REJECTED` once `NAME_rejected` had been made again.

**Tests.** `FollowingJobsTest`, `BackupTest` for the gap, and `GuideTest`.

**Cost.** A reader that pages through a swapped-in copy by `_seq` is refused like a job, and needs `winnow.check_positions = off`. In a block, `sys.tables` needs a majority.
