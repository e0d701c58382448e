# One broken download made the cluster forget a damaged object, and unsaved rows then expired

**Found by** a tester (a model), with MinIO behind a proxy. No release had it.

**How it showed.** The scrub had found a flipped bit in an object that the cluster could not put back, and had stopped expiry. In one of its later tries that download broke off. The checkpoint succeeded, the alarm ended, and `EXPIRE BEFORE` removed 7,000 rows that no restore could give back.

**Cause.** So that a full disk would not stop checkpoints, any failure to read an object counted as a sound object.

**Fix.** Only a full disk skips a read, and not while a loss is on record. The same mistake was in two more places: a lesser trouble replaced the record of a loss, which let `keep_local` go on, and each try sampled other open logs, so that a damaged one was soon passed over. Setting the same prefix again, as for new keys, also ended the record, and now keeps it.

**Cost.** A failed download now delays its checkpoint to the next try.

**Test.** `BucketBackupTest.aDownloadThatBreaksOff…`.
