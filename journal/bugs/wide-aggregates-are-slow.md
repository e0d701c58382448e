# An aggregate of each of 1,200 columns took a minute

**Found by** a tester of cold rows (a model), on crowded cores. Local rows had it too.

**Cause.** A scan of wide rows starts a new `Calculator` for every few, and each start compared all its calls with each other. That was 85% of the samples.

**Fix.** It finds equal calls by their hash. On one node of `400m`, `max` of 1,200 text columns over 6,000 rows took 9.9 and 4.8 s before, and 3.0 and 2.6 s after, in two runs each on crowded cores.

**Test.** `CalculatorTest` counts the comparisons.
