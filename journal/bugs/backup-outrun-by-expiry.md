# A backup failed while retention moved the floor

**Found by** recorded histories of five busy nodes, with a retention of 25 s. No release has it.

**How it showed.** `winnow backup` ended with `72000` at 18% of its rows. Reading the code showed two more faults:

- If a closed period's stubs went between the cut and the count, the run failed with `the backup would have 0 rows`, and advised a new folder.
- If an unfinished run had saved a later part but not an earlier one, whose keys then went, `restore --table` failed for good. The later part's losers had nothing to lose to.

**Cause.** One part with freed rows ended the whole cut. The next cut counted nearly all rows again, by when the floor had moved again. A run gives up after five cuts.

**Fix.** A cut saves its other parts first, so the next has little to count. After counting, it looks at the catalog again. It takes a new cut if keys have gone meanwhile,
and drops an unfinished run's expired rows beyond a gap whose keys are spent. The run's warning counts those.

**Test.** `BackupDuringExpiryTest`. Each case fails without its part of the fix.
