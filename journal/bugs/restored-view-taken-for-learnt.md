# A restored view was taken for a learnt projection

**Found by** a tester (a model).

**How it showed.** After a whole restore `sys.projections` called each view learnt, and a node that was short of disk deleted its groups.

**Cause.** A negative id meant "learnt", and restored objects have negative ids too.

**Fix.** A projection's entry says whether it is learnt.

**Test.** `RestoredViewTest`.
