# A position that was an expired row of another table gave no rows

**Found by** the tester of the query fixes (a model).

**How it showed.** `trades WHERE _seq >= (SELECT _seq FROM closes WHERE day = 1)` gave none of five rows, and no error, once `closes` had expired that row.

**Cause.** A position was looked at only if the followed table had a floor.

**Fix.** It is also looked at if it is a row's number from a table with a floor.

**Test.** `FollowingJobsTest.aPositionThatIsAnExpiredRow…`.

**Still open** for a role that reads the marker only through a view. Checking that too refused sound views once any marker had expired, and told whether a hidden row exists, as the tester of the last fixes (a model) showed. It was undone (`aGrantedViewOutlives…`).
