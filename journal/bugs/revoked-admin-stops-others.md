# A former admin ended another role's connection through a lagging node

**Found by** the tester of the clients (a model). 0.6.0 has it.

**How it showed.** A node was paused while `REVOKE admin` was acknowledged. As it resumed, the role ended an admin's connection there in 7 of 8 tries, and saw others' statements and a revoked table's name.

**Cause.** A query of no table takes no linearizable read, so the right came from the node's own catalog.

**Fix.** Stopping or seeing another role's statements now takes such a read first.

**What is left.** `sys.tables` and the other tables of status can list what the role could see before, until the node catches up. They must answer without a majority, and a cut-off node cannot tell whether it has missed a `REVOKE`.
Trying a read first would mend the paused node's case, but make each query of `winnow status` wait 4 s in an outage. That was not tried.

**Cost.** Without a majority, an admin can stop only its own role's statements. `pg_stat_activity` then waits 4 s, and conceals the others.

**Test.** `RevokedAdminTest`, whose last check is expected to fail.
