# Open: one long text in a join's small side slows the whole scan

**Found by** the tester of the SQL fixes (a model). It came with [the fix for wide dimensions](bug-wide-dimension-refuses-groups.md).

**How it shows.** With one value of 1 MB among 20,000, joins and `NOT IN` over 4 million rows take 6 to 40 times as long as in 0.4.0. Their answers are right.

**Cause.** `Pipeline` sizes every batch by the side's widest row, even if that text cannot reach the result.

**Next to try.** Follow each column of the side to the top of the fragment, and count only those that get there. A first version ended the slowness, but has not been through the checks. There is no test yet.
