# `WorkerTest` let real threads into the simulator

**Found by** a full check on a busy machine.

**How it showed.** `threeHundredShufflesAreNotRefused` failed with a null in the simulator's queue of events.

**Cause.** A worker runs shares on threads of its own, which posted their ends to a world that is for one thread.

**Fix.** The worker is handed its threads, and the test gives it none. Its requests and its expected refusal are unchanged.
