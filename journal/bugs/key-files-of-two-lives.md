# A partly restored key folder let resent rows win again

**Found by** the tester of leads (a model).

**How it showed.** A lone node's `keys/` folder was put back from an old copy, and later got the key logs of a newer one. After a resend, 100,000 keys had 100,725 rows.

**Cause.** A page's seal depended on its number and on a salt that the index kept for life. An index that goes back to a checkpoint fills the same pages
with other keys, so the runs led to sound pages that lacked theirs. Run salts were used again too, and a manifest did not name its range.

**Fix.** Each opening seals its new runs and pages with a new random salt. The manifest lists where each salt begins, and names its shard.
0.6.0 cannot read those fields, so only the runs' salts change until the upgrade is finalized.

**Test.** `MixedFilesTest`, whose three refusals failed without the fix.

**Not chosen.** Comparing the log with the runs at each start needs no new format, but reads every key.

**Cost.** About 12 bytes of manifest for each opening that added keys. Pages that 0.6.0 wrote keep their one salt until the shard is rebuilt.
