# A backup to a URL went to a local folder, and let rows expire

**How it showed.** `winnow backup s3://bucket/trades` made the folder `s3:/bucket/trades` under the working directory, and exited with 0.
A table with `expire_after_backup` then gave up its rows, whose only backup lay on a machine where nobody would look for it.

**Cause.** To Java a URL is a valid relative path.

**Fix.** `LocalPaths` looks at every argument of type `Path` before any command runs, so a new option needs no check of its own. It refuses a relative path whose first name ends in a colon.
That takes in `s3:/bucket`, which other tools leave of a URL, and `host:/backups`. `./s3:/bucket/trades` still opens a backup that went astray.

**Not chosen.** A list of schemes would miss the next one. Refusing every colon would refuse `trades-12:30.csv`. That left [the usual form of scp](backup-to-a-remote-path.md).

**Tests.** `LocalPathsTest`.
