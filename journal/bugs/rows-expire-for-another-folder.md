# Rows expired that the archive lacked, despite `expire_after_backup`

**Found by** a reading of the manual (by a model), and then a run.

**How it showed.** A backup to a second folder let 100 rows expire. The usual folder then got only their keys.

**Cause.** The ledger noted the highest watermark of any admin's backup.

**Fix.** A catalog property names the one folder that counts: the first, until `--take-over` names another. A folder's name is its real path and a random id in it, so neither a copy elsewhere nor a new folder in its place counts. 0.6.0 ignores both.

**Designs that were dropped.** Counting any folder that has all earlier rows counts the second one too, which is whole. Waiting for all folders lets one trial stop expiry for good. A file of its own for the id failed the test that `--check` notices damage to any file, so it is in the lock's.
The first fix answered 0.6.0's last call with a text, which a run of that command showed to fail.

**Cost.** Who changes folders must say `--take-over`. A run that ends through a node of 0.6.0 lets nothing expire.

**Test.** `BackupGuardsTest.onlyTheFirstFolder…` and `neitherACopy…`.

**A copy at the same path.** A tester of the fix (a model) let two disks take turns at one path, the second begun as a copy of the first. They shared path and id,
so a run into the copy let rows expire that the first lacked. `FolderName` now has two more marks:

- The time at which the lock's file was made. A copy of the files has another (`aCopyAtTheSamePath…`). An inode number was not chosen, since fresh disks give out the same ones, and some mounts change them.
- A folder that ends before the last run that counted gets a new id (`ofTwoClonesThatTakeTurns…`).

Nothing tells a clone of the whole disk from its original until one has had a run. The same holds for `cp -a` where the file system keeps no times of creation. That one then is the awaited folder, and has every expired row.
The cost: a folder that is put back from a copy or a snapshot needs `--take-over`.
