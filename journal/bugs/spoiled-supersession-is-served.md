# A record of a superseded row was served after a bit of it had flipped

**Found by** the simulator, and listed as a known issue of 0.7.0.

**How it showed.** `latest.*` left out the wrong row whenever one copy of a key range was asked.

**Cause.** Copies compare these records once, with the round's verdict, and a read asks one copy. A page got its checksum only when it was written, so it lay bare in memory until the next checkpoint, which then sealed the damage in.

**Fix.** `SupersessionLog` adds each record to a running checksum before it copies it into the buffer. A page that closes gets its own checksum first, and is then compared with the running one, so no moment lies between the two.
Reads check pages from memory as they do those from disk. A failure stops the index: the read goes to another copy, and this one is rebuilt. The file's format is unchanged.

**Not chosen.** Asking two copies doubles each read, and fails with one copy left. A checksum in each record needs a new format, and half as much disk again.

**Tests.** `LoneCopyTest.aRecordThatIsSpoiledAfter…` sees the right answer and the rebuild. `SupersessionLogTest` flips a bit in each of two pages' bytes, before a read, a flush and further appends.

**Cost.** A checksum of about 8 bytes for each amendment, and of 1 KiB for each buffered page that is read. It was not timed.

**Not covered.** What a read has decoded from a checked page has no checksum, and neither have the sets that holders keep of it.
A copy that catches up finds its records by its own search of checksummed entries, and does not compare them with a sibling's. Their ranges may differ, and a second search takes over twice as long as the first.
