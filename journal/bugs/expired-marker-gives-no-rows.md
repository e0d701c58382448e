# A position that was an expired row of another table gave no rows

**Found by** the tester of the query fixes (a model).

**How it showed.** `trades WHERE _seq >= (SELECT _seq FROM closes WHERE day = 1)` gave none of five rows, and no error, once `closes` had expired that row.

**Cause.** A position was looked at only if the followed table had a floor.

**Fix.** It is also looked at if it is a row's number or arrival time from a table with a floor.

**Test.** `FollowingJobsTest.aPositionThatIsAnExpiredRow…`.

**Behind a view.** A first attempt for a role that reads the marker only through a view refused sound views once any marker had expired, and told whether a hidden row exists, as the tester of the last fixes (a model) showed (`aGrantedViewOutlives…`).
Now [one rule](position-check-reads-hidden-rows.md) decides: a marker that the view itself picks is sought among the expired keys, and the error gives no number.

**Cost.** If the role's own condition can pick the marker, as in `WHERE day = 2` outside the view, the read is refused once any marker has expired.
