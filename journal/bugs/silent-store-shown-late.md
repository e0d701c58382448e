# A silent store could go unshown for two minutes

**Found by** `BucketBackupTest.aClusterThatLostItsLeaderAndItsStore…`, which failed in one of the full checks.

**How it showed.** With the store frozen, `sys.storage.problem` did not name it within a minute. No row was at risk.

**Cause,** from reading the code. A try that meets the silence during an upload asks holders six times, for about 20 s each, and only then reported. One that meets it at the chain reports after 20 s.

**Fix.** The first failed upload of a try is shown at once, and the try goes on. The test does not choose the step at which the store freezes.
