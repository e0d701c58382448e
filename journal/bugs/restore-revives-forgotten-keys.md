# A whole restore showed forgotten keys again at the backup's watermark

**Found by** the tester of the operator's fixes (a model). The wrong answer is fixed. The refusal is open.

**How it showed.** One backup saves rows, their keys are then spent and forgotten, and a second backup runs into the folder. At its watermark the old cluster counts 1 in `keys.t`. The restored one counted 1,001 for about 27 s, and then gave `72000`. No row of the table itself was affected.

**Cause.** A restore places all saved parts, and nothing recorded that the folder had other keys than `keys.*` showed. It has more if an earlier run saved them. It can also have fewer, if keys are forgotten between the cut and their saving.

**Fix.** The cut says how many rows were forgotten. If the folder lacks another number of them, or more keys went during the run, the saved catalog says that `keys.*` is whole only above its watermark. The restored cluster then refuses such a read from the start. A folder with just the keys that showed still answers.

**Still open.** The old cluster answered that read, and the restored one refuses it. Two ways were weighed, and not built:

- Leaving the forgotten rows out of the restore. Keys go by stubs, whose rows interleave, and the ledger keeps only the sum of those that are gone. So each run would have to list every spent key that still shows. The restore packs those into new stubs, which can be forgotten at once, and the refusal would then return.
- Hiding spent keys by their value instead of by their stub. That changes what `verify` and `backup` count.

A third way would answer the test's read: the cut notes that no spent key showed, and that watermark is then filtered by value. But a stub at the edge of a period nearly always mixes spent keys with others, so it would help few real tables.
Hiding by value also needs the spent bound of each watermark, and a closing takes no number. It belongs with [the stubs that a far date keeps](times-and-far-stubs-stay.md).

**Cost.** A read that could pass spent keys is refused at and below the backup's watermark, also if a filter would have left out the keys that differ. A run by the command or the nodes of 0.6.0 made no such check, so the read is [refused for any backup that may be one](../old-tables.md).

**Test.** `RestoredKeysTest`. Its first case has the refusal as a known bug.
