# Look-ups through a node hung as long as its disk did

**Found by** the core tester (a model).

**How it showed.** With one disk of three frozen, scans through its node went on, and look-ups by key never returned.

**Cause.** A write to the key log holds the index's lock. The node's own answer waited for that lock on the thread that also ran the timers for trying other copies.
Reads of supersessions were built the same way.

**Fix.** The races between copies have a thread that never touches an index. While one of the node's own answers is over 200 ms late, it asks the other copies first,
and that uses none of its budget of retries.

**Test.** `HungKeyIndexTest`, which ran into its statement timeout without the fix.

**Cost.** Two more threads, and two hand-overs between threads for each look-up that the node answers itself. That was not measured.
