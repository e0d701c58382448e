# Open: a very wide table with a row of 8 MB cannot be backed up on a node of 512m

**Found by** the operator tester (a model). 0.4.0 was not tried.

**How it showed.** A table of 160,000 short rows and one of 8 MB was widened to 1,600 columns. `winnow backup` then failed with `53200`, "computing values
needs 18 MB". It passes with 300 columns, without the large row, and at `2g`.

**Cause.** A backup reads each part with `ORDER BY _seq`, and the added columns make that sort spill. Stack traces show the refusal in `Sort.mergeRuns`, as the
merge decodes the block with the large row. The merge has by then reserved the largest block's size for each of its ways. Decoding asks for 18 MB more,
of the 54 MB that all queries share. What holds the rest was not measured.

**No fix was tried.** Reserving each run's own largest block would ask for less, but it changes every sort that spills, and may not be enough.

**Test.** `WidenedTableTest` runs the sort alone, on 20,000 rows and a share of 40 MB. There it passes without the added columns. At 32 MB it fails
without them too.
