# The manual said that a routine backup ends the way back from an upgrade

**Found by** a reading of the manual (by a model).

**How it showed.** It told operators to make backups with the earlier release's command until FINALIZE.

**Cause.** 0.6.0 changed the folder's format, and nothing checked that a later release would not.

**Fix.** What backups have gained since is in properties and in the lock's file, which 0.6.0 passes over. The rest of a cut comes from a node, which keeps to the cluster's level. A test now holds that. The way back to 0.5.0 still takes a copy of the folder.

**Test.** `BackupBeforeFinalizingTest`.
