# A dropped role's connections went on, and without secrets gained every right

**Found by** the clients tester (a model), and by the tester of the manual's caveats (a model).

**How it showed.**

- A cursor that was declared before `DROP ROLE`, and first fetched after it, gave the whole table.
- The old connection read the statements of a later role of the same name, and ended its connections.
- Without secrets, its open transaction committed, and it then read and dropped tables that its role never could.

**Cause.** A connection was tied to its role's name in some places and to its id in others. `Backend.follow` ended it only if a cursor held memory. `Session` and `Access`
each let a name without a role do anything on a node without passwords, even if it had had one.

**Fix.** `SessionRole` binds a session to its role's id once, and `Access.in` is the one rule for what a later catalog leaves of that. Every connection ends with its role.

**The same mistake elsewhere.** A password was checked against one verifier, and the role was looked up by name up to 20 s later. The login now carries that verifier.
A backup gave passwords to any session without a role, and now asks for the right.

**Tests.** `RightsTest.aConnectionEndsWithItsRole`, `SecurityTest.aSessionHasNothingOfItsRolesNamesake` and `aPasswordDoesNotOpen…`. Four older cases expected a refusal on the
connection, which now ends. Their checks of the refusal moved to a session without a door.

**Cost.** Such a client gets `57P01` or a closed connection in place of `42501`.
