# Rows that no holder had raised no alarm

**Found by** a developer (a model), while fixing [retirements](older-disk-counts-as-a-copy.md). Also in 0.4.0.

**How it showed.** A segment's file was gone on all its holders, which stayed members. Reads of it were refused and `missing_copies` stayed above 0, as during any repair, but `winnow status` said `Alarms none`.

**Cause.** The alarm for lost extents counted only those whose holders were all retired. The ledger does not know who really has a file.

**Fix.** `Losses` notes what a holder has twice in a row failed to fetch because every copy was damaged or missing, with all holders up or retired. The census collects the tables,
and the alarm names them. It ends when the rows are fetched or the table is dropped.

**Tests.** `LostRowsTest` on processes, and `RetirementTest.rowsCountAsLostOnly…` for each form of extent.

**Limits.** A holder that is down may have the rows, so there is no alarm until it is back or retired. `winnow_alarms` counts this alarm only on the holders.

A volume that is gone on every holder was [mended later](lost-volume-raises-no-alarm.md).
