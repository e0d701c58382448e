# An old password still logged in through a cut-off node

**Found by** the tester of the operator's tools (a model).

**How it showed.** After an acknowledged change, the old password opened a session on a cut-off node. Once the link was back, it made an admin role. The new password was called wrong there.

**Cause.** Without a majority a node uses its own state, so that an operator can look at it. Such a login was never checked again.

**Fix.** It lasts only while its password is the role's. At first it only lost its rights, and the tester of the ledger fixes (a model) still took advisory locks with it. A mismatch without a majority is `57P03`.

**Test.** `SecurityTest.aLoginThroughACutOffNode…`.

**Cost.** Such a connection also ends at a later change of the password.
