# Materialized views kept the groups of 0.6.0 after the upgrade

**Found by** the query tester (a model). No release had it.

**How it showed.** A group of the smallest float showed twice, in its old spelling and its new one.

**Cause.** Kept groups are computed anew by each release, which is known by its name. The build still called itself 0.6.0.

**Fix.** It is 0.7.0-SNAPSHOT. No test shows it, since only a packaged build has a name.
