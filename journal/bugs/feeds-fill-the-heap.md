# Ordinary feeds ended a small node

**Found by** a tester of the clients (a model). The last form was found while mending the others.

**How it showed.** Each of these ended a node of `256m` with `OutOfMemoryError`:

| Load | Cause |
|---|---|
| 200 feeds POST to a table of 100 columns | Nothing was paid for a reader's state for each column. Most of it was the search for totals, which has since left HTTP. |
| 8 feeds POST two JSON rows of 7 MB | The claim was given back at the row's end, while the parser still held the text twice, as characters. |
| 24 feeds POST JSON with objects that are keyed by ids | The parser kept every name that it had met. |
| 400 open transactions have one row each, of 1,590 columns | Open rows were counted by their values, and not by their columns' builders. |

**Fix.** [Every way in is counted](../ways-in-are-counted.md). The JSON parser keeps no names, copies a long text in parts, and drops it at the row's end. Open rows pay for their columns.

**Tests.** `CrowdedNodeTest`, `LongRowsTest`, `CountedRowsTest`, and `MemoryPoolTest.aClaimThatIsLarger…`.
