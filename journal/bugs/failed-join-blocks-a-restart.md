# After a newcomer had failed to start, a sole voter did not come back from a restart

**Found by** a tester of the core (a model).

**How it showed.** A second node ended because its SQL port was taken, and stayed `joining`. When the first was restarted, it waited for that one until an operator gave it up.

**Cause.** A sole voter waits for every member, since its folder may be from before the others became voters.

**Open. A fix was tried and undone** (f0026161). It asked joining members, and did not wait for them. But an image of the machine from when all others were joining would then serve an old history, where it waits today. That trades an outage for lost rows.

**Left to try.** The leader can retire a member that has long been joining, and a newcomer can bind its ports before it joins. Neither ends the wait in all cases.

**Test.** `RestartTest.aSoleVoterDoesNotWait…`, which is expected to fail.
