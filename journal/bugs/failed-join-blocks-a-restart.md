# After a newcomer had failed to start, a sole voter did not come back from a restart

**Found by** a tester of the core (a model).

**How it showed.** A second node ended because its SQL port was taken, and stayed `joining`. When the first was restarted, it waited for that one until an operator gave it up.

**Cause.** A sole voter waits for every member, since its folder may be from before the others became voters.

**Fix.** It asks joining members, and does not wait for them. A folder from just before their join would not wait either. Both learn of later voters from the voter record, or by listening.

**Not chosen.** Retiring a member that has long been joining leaves the wait until then. Binding the ports before the join covers only one way to fail.

**Test.** `RestartTest.aSoleVoterDoesNotWait…`.

**Cost.** An image of the whole machine, from when all other members were joining, now falls under [the limit on old images](../../docs/operating/tolerance.md#old-images-of-whole-machines).
