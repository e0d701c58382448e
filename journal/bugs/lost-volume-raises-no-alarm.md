# No alarm said that a volume was gone on every holder

**Found by** the project's own test, which was listed among the known issues.

**How it showed.** With a volume's file lost on all its holders, reads of its rows were refused, while `winnow status` showed no alarm.

**Cause.** Rows count as lost when fetching them fails because every copy is damaged. A failed fetch of a volume always looked like holders that were out of reach.

**Fix.** A holder answers `XX001` for a volume that it cannot read, as it does for a segment. Once every holder has, the fetch's error has that as its cause, and the rows count as lost. Clients get the same error as before.

**Tests.** `RetirementTest.rowsCountAsLostIfNoHolderHasTheirVolume`, and `rowsDoNotCountAsLostWhile…` for a holder that is down.

**Cost.** None. A holder that runs 0.6.0 does not give that answer for a missing file, so the alarm waits for its upgrade.
