# A starting node deleted other nodes' restart notes

**Found by** the core tester (a model).

**How it showed.** Three nodes shared `/dev/shm` but not their mounts, and had one note between them. With one down, another restarted and waited.

**Cause.** `NoteFile.sweep` deleted each note whose folder it could not see.

**Fix.** The note must also be unlocked, and a week old. The lock alone would not protect a node that is just restarting. A node whose note has been deleted now logs that.

**Tests.** `NoteFileTest.theNoteOfARunningNode…` and `soIsThatOfOneWhichIsRestarting`.

**Cost.** The note of a deleted folder keeps 4 kB of memory for a week. A 0.6.0 node that starts on the same machine still deletes notes as before.
