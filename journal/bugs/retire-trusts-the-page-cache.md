# RETIRE gave up the last sound copy of a segment

**Found by** the tester who followed the others' leads (a model).

**How it showed.** One block of a cached segment was overwritten on two holders' disks, beneath their file systems. The third holder was retired without `ACCEPT DAMAGE`. After a restart on remounted disks the table gave `XX001`.

**Cause.** A holder vouched for its copy by reading it through the page cache. So did the scrubber, which therefore never saw damage beneath a segment that queries keep using.

**Fix.** `Disk.openUncached` reads with `O_DIRECT`. Vouching and scrubbing use it for logs, segments and volumes, and so does a voter's round of its pages of times.
A cached read of a volume no longer clears its mark as damaged. A holder whose cache is still sound mends its own file from there.

| Tried or considered | Outcome |
|---|---|
| Evict the pages first | The tester tried it. Mapped pages stay. |
| Direct reads after a failed freeze too | That check looks for what the freeze has read, which may be a bad page in the cache. It stays cached. |
| Read half a megabyte ahead at each jump | A segment of 3 MB took 9 MB of reads. The check now goes in the order of the file, and reads far ahead only while it does. |
| Fail where `O_DIRECT` is refused | Every file would count as damaged on such a file system, as tmpfs was before Linux 6.6. They are read through the cache, as before. |

**Tests.** `RetirementTest.aCopyThatIsSoundOnlyInThePageCache…` and `theScrubberMendsDamageBeneath…` on the simulated disk, and `UncachedFileTest` on a real one.

**Cost.** Scrubbing and vouching read the disk even if the file is cached: up to `scrub.bytesPerSecond` for a tenth of the time, and each kept copy once before another is dropped.

**Limits.** A file that was just written and synced is trusted, as an acknowledged append is. The key index is still scrubbed through the cache: its damage shows by checksum when it is read, and it is rebuilt from the rows.
