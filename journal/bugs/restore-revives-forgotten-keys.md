# Open: a whole restore shows forgotten keys again

**Found by** the tester of the operator's fixes (a model).

**How it shows.** One backup saves rows, their keys are then spent and forgotten, and a second backup runs into the folder. At its watermark the old cluster counts 1 in `keys.t`. The restored one counts 1,001 for about 27 s, and then gives `72000`. No row of the table itself is affected.

**Cause,** by reading. A restore places all saved parts, and nothing records which had been forgotten. The restored cluster forgets them anew, from a number above its gap. The grace that now keeps forgotten keys for running reads made the wrong count last longer: it was under a second.

**No fix was tried.** The cut could name the forgotten stretches. Refusing all such reads at once would also refuse those that are right today.

**Test.** `RestoredKeysTest`, as a known bug.
