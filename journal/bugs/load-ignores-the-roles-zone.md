# One trade counted twice, since `winnow load` ignored the role's time zone

**How it showed.** A role in `Europe/Berlin` sent `2026-03-02 14:30:00` in a key by `winnow load` and by HTTP. The keys were an hour apart.

**Cause.** A load reads in UTC unless told otherwise. SQL and HTTP read in the role's zone.

**Fix.** Such a load is refused until `--time-zone` is given. `UnzonedTimes` reads each piece in two offsets, and a time that differs has none of its own. That covers every format and spelling.
The JDBC driver replaces the zone at login, so the node now shows the role's as `winnow.role_time_zone`. A node of 0.7.0 does not, and through it nothing is refused.

**Not chosen.** Taking the role's zone. A file that was loaded before would then get other keys when it is loaded again.

**Later.** Only the key was checked at first, so one text still gave two instants outside it, and a trade could fall on another day. All columns are checked now.

**Test.** `SameReadingTest.aTimeWithoutAnOffset…`.
