# A whole restore locked its own role out

**Found by** a tester of clients and connectors (a model).

**How it showed.** The backup's `winnow` had `NOLOGIN`, and the new cluster had no secrets. The restore put the roles back, failed with `28000`, and could not be resumed under that name.

**Cause.** The restoring role was spared only if the new cluster had it. Without secrets it is usually no role at all.

**Fix.** It then comes from the backup, but able to log in and as an admin, as it was a moment before. A `winnow` that the new cluster lacks, and that does not restore, stays as it was saved.

**Test.** `RestoringRoleTest`.
