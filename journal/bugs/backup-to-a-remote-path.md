# A backup to `user@host:dir` went to a local folder, and let rows expire

**Found by** a review (by a model) of [the fix for URLs](backup-to-a-url.md).

**How it showed.** The command made the folder `user@host:dir` where it ran, and exited with 0.

**Cause.** Only a first name that ends in a colon was refused.

**Fix.** `LocalPaths` refuses any colon in a relative path's first name, as scp reads one, and `//host/share` and `\\host\share`. The colons of a time of day pass, and so does a name that exists, except for `backup`, whose earlier runs made it.

**Test.** `LocalPathsTest`. It had listed `absent:1/x` as a local path, which is now refused.

**Cost.** A new file or folder with any other colon in its name needs `./` before it.
