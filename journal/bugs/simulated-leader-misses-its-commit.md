# A simulated leader could be cut off from its own commit

**Found by** a developer (a model), when a change to the order of simulated tasks failed `TimesUnderFaultsTest.aLeaderWithAWrongClock…`.

**How it showed.** A time gave watermark 433, although 435 had been committed 390 ms before it.

**Cause.** The simulator's model of the ledger, and not the server. It lets any node apply an entry up to 100 ms late, and applied nothing on a node
that could not reach a majority. The leader was cut off within such a delay, and so learnt of its own commit only after the cut, 600 ms later. It stamped the rise then.
In Raft the leader is the one that finds an entry committed. Either it has, and applies the entry whatever its links do, or no node can read the entry yet.

**Fix.** A simulated leader that is still in office applies its own committed proposals, with the same delay, even while it is cut off. No test's seeds, faults or limits changed.

The first fix let it apply every entry, also those that a test commits from outside. That failed `ScanCoordinatorTest.aReadIsRefusedWithinSeconds…`, whose coordinator
leads, loses its majority and has not yet heard of the holders. Once it knew them it waited 14.7 s, because a simulated leader never stepped down as a real one does.
So that test passed only while its coordinator was behind. Now simulated nodes know no leader once none has had a majority for 2 s, which is how long real ones remember a silent one.
The test runs with a coordinator that is behind and with one that is current, under the same 9 s. All 99 classes that use the simulator pass with that, unchanged.
A simulated node that is cut off by itself still remembers its leader, where a real one would not.

**Left open.** A real leader that applies entries over 250 ms later than another voter, while its other threads run, might stamp a rise that much too late. This was not tried.

**Test.** That one.
