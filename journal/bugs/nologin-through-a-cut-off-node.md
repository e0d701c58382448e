# A barred role got a lasting connection through a cut-off node

**Found by** a tester of clients and connectors (a model).

**How it showed.** A node was away while a role got `NOLOGIN`, or a past `VALID UNTIL`. The role logged in there, and went on reading and writing after the node had caught up.

**Cause.** A login that no majority had confirmed was checked again only for its password.

**Fix.** Each later catalog must also allow that login, at the time at which it was made.

**Test.** `SecurityTest.andOnlyWhileItsRoleMayLogIn`.

**Cost.** Such a connection also ends if its role is barred only later, as it does at a later change of password.
