# Where order shows in an aggregate

Two differences from PostgreSQL remained, both in queries whose answer it fixes. Float sums over a window were put together from a tree of partial sums, or
newest rows first, and so rounded differently. And `min` and `max` kept the first of equal values (`1.0` and `1.00`), where PostgreSQL keeps the last.

"The last of equals" can be computed in parts, so the trees stay, and now merge strictly from left to right. Rounding cannot. The choices were to keep the tree
and its `n log n`, or to add each frame from its first row as PostgreSQL does. We chose the right answer: a frame that only grows goes on from the one before, and one whose start
moves costs its width for each row. So `ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING` over floats is quadratic in both systems. Sums of `numeric` keep the tree.

A float variance also multiplied by an inverse where PostgreSQL divides. `orders.sql` has PostgreSQL's answers for frames that span several pages.
