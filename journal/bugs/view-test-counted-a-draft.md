# A test of materialized views counted a draft as a kept file

**Found by** CI, which failed once in `MaterializedViewsTest.whatWasKeptOfLatestRows…`.

**How it showed.** The folder of groups had three files where two were expected. The third was `draft-1`.

**Cause.** The test was wrong. After the restart, the other view's keeper takes in the rows that its file lacks, and writes them to a draft that loses its name at once.

**Fix.** The test lists the folder until no draft is in it, and fails if one stays for 10 s. What it demands of that list is unchanged.
