# A window's sum of numbers with very many digits ended the node

**Found by** the answers tester (a model).

**How it showed.** A running sum that included `1e130000` filled the heap of a node of `256m` in a second.

**Cause.** `ExactSum` counted 80 bytes for a sum of any size, and a window makes one for each row of a page before it reserves anything.

**Fix.** A sum counts by its digits. One of over 256 bytes is reserved as it grows, and as it is copied. Such a query now gets `53200`.
`NumericFold` and `ValueFold` share their values and count them by size, and `Moments` has only floats.

**Test.** `DemandingQueriesTest`, seen failing. With 30,000 digits the node had lived, so the test takes 100,000.

**Cost.** Two bit lengths for each addition beyond a long. It was not measured.
