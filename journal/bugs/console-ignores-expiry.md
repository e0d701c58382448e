# The console's count of differing resends ignored expiry, and gave a false all-clear

**Found by** the console tester (a model).

**How it showed.** After an expiry the panel kept its old count above empty pages. Resends whose winners had expired gave "0 differ among all duplicates".

**Cause.** A later page only added to its count. `_differs` is NULL where the winner is gone, and the count took that for false.

**Fix.** Each step first compares the table's floor with that of the count, and counts anew if it has moved. The note says how many duplicates cannot be compared.
`examples/differing.py` had the same all-clear, and now counts them.

**Test.** "counts anew after an expiry, and tells of resends that it cannot compare" in `console.test.js`.

**Cost.** One more small query for each step. An expiry takes the panel back to its first page.
