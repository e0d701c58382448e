# Subtotals were stored as trades

**Found by** a tester (a model).

**How it showed.** A report had `Subtotal K1,K1,84.12` after each account, and its first account had one trade. `winnow load` and HTTP stored all 31 subtotals, which doubled the sum.
HTTP also stored `Closing balance` and `TRAILER` in JSON.

**Cause.** A line was compared only with the sum since the file's start. Once the first subtotal had passed, later ones looked usual.

**Fix.** [A word for totals in the key](../totals-by-a-word.md) is cause enough, wherever the line stands.

**Tests.** `TrailersTest.aWordForTotalsInTheKey…` and `SameReadingTest.aFileInDoubtStoresNothing`.
