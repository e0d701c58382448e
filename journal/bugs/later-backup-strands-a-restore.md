# An interrupted whole restore could not end after another backup

**Found by** the tester of the operator's tools (a model).

**How it showed.** A backup ran into the folder between two tries of a restore. The second got "this cluster holds a part of another backup", and the cluster never served.

**Cause.** A restore is named by its cut, and the folder kept only the last one. All the earlier cut's parts and times were still there.

**Fix.** A run keeps the cut that it replaces, as `cut-NAME`. A restore asks the cluster which cut it has begun, and ends that one.
Going on to the later cut was rejected: tables may have been renamed, changed or dropped since.

**Running it once more** exits with 1, as the tester of the operator's fixes (a model) saw. That stays: the same command on a standby may be meant to fetch the later runs, and must not seem to have done so.
The error said that the cluster had tables. It now says that an earlier run is restored, and gives its watermark.

**Cost.** One more file for each run, with the catalog and the latest times. A run by the command of 0.6.0 keeps none.

**Test.** `StandbyRestoreTest.anInterruptedRestoreEndsItsOwnBackupAfterLaterOnes`. It fails if the restore does not ask for the cut.
