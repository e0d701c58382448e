# Small spills filled a disk that had no room for them

**Found by** the tester of the disk fixes (a model).

**How it showed.** With 1,280 MB free, nine in ten cursors could still spill 2 MB each. About 160 of them stopped writes.

**Cause.** `SpillFolder` looked at the disk once in 16 MiB, and refused only the write that caused the look.

**Fix.** Once it has found no room, it looks before every write until there is some.

**Test.** `SpillFolderTest`.

**Cost.** Small spills that used to slip through now fail with `53100`.

**Limits.** A node can still pass the limit by 16 MiB. By reading, each statement's `Spool` takes its first 32 MiB without a look.
