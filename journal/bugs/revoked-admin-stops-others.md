# A former admin ended another role's connection through a lagging node

**Found by** the tester of the clients (a model). 0.6.0 has it.

**How it showed.** A node was paused while `REVOKE admin` was acknowledged. As it resumed, the role ended an admin's connection there in 7 of 8 tries, and saw others' statements and a revoked table's name.

**Cause.** A query of no table takes no linearizable read, so the right came from the node's own catalog.

**Fix.** Stopping or seeing another role's statements now takes such a read first.

**The names.** Until 0.8.0, `sys.tables` and the other tables of status listed what the role could see before, since they had to answer without a majority. But an outage is explained by nodes, not by names.
Now every listing takes the read unless it is about nodes. Those name a table or role only if their own read confirms the catalog. The listings take no watermark, since operators need them while that stands still, and during a restore.
`/metrics` still goes by the node's own catalog, so that series do not vanish in an outage.

**Cost.** Without a majority, an admin can stop only its own role's statements. `pg_stat_activity` then waits 4 s, and conceals the others. `winnow status` ends as much later, after it has printed the nodes.

**Test.** `RevokedAdminTest`.
