# `count(t.*)` was 0 in the past after `ADD COLUMN`

**Found by** the clients tester (a model).

**How it showed.** Under `winnow.as_of` or in an open block, `count(t.*)` became 0 once the table had gained a column. After a rename it counted that column's values.

**Cause.** `CountedRows` took the first hidden column for `_seq`. Names that were given after the watermark are hidden too, and come first.

**Fix.** It asks for `_seq` by name. The other readers of `hidden` only leave columns out of `*`, which is right for both kinds.

**Test.** `PastAnswersTest` and the seeded `HistoriesTest`, both seen failing. **Cost.** None.
