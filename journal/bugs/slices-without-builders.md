# Some slices were made by their keepers alone

**Found by** a run on 60 machines, in which two of netting's 16 slices named no builders.

**Cause.** The slices divided the nodes among them, three or four each, and then left out the keeper itself and any node that lagged. A keeper used builders only if they outnumbered its threads, which are two even on one core.
That follows from the code. The logs do not say why a keeper goes on alone.

**Fix.** Each slice takes the same number of fit nodes, and may share some with the next. They have to outnumber the keeper's cores.

**Test.** `SpreadBuildFaultsTest.everySliceGetsBuilders`.

**Cost.** A few nodes build for two slices at once.
