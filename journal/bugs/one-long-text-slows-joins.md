# One long text in a small side made joins up to 40 times slower

**Found by** the tester of the SQL fixes (a model). It came with the fix in wide-dimension-refuses-groups.md, and was in no release.

**How it showed.** One of a dimension's 20,000 notes had 1 MB. Over 4 million facts, `NOT IN`, `count(note)` by a text of the facts, and
`ORDER BY ... LIMIT 5` took 5.5 to 7 s each.

**Cause.** A scan that yielded any text sized its batches by its sides' widest rows, whether or not those could reach the page.

**Fix.** `JoinedWidths` follows each side's columns to the top of the fragment, and only those that arrive count. Under a `LIMIT` whose rows fit
a 32nd of the queries' share, batches stay whole and each worker is counted for those rows. The three queries take 0.1, 0.2 and 0.9 s.

**Test.** `PipelineTest`. Two of its tests failed without the fix; the third keeps batches short where the text may reach the page.

**Wrong guess.** The test first expected `count(DISTINCT note)` to keep text in its state. Such calls are rewritten as groupings by the value.

**Left at first,** and mended by 1cdd5440 for rows that do not meet the long text. A query that returns the long column, groups by it or takes its `max` still scans a few rows at a time, even if only one value is long. On the same tables
four such queries took from 4 s to over 8 s, where 0.4.0 takes 1 to 3 s. `LongTextJoinTest` shows it. A page can end only between scanned batches, so whole batches would bring back
the refusals. It needs pages that can end inside a batch, which was not tried.
