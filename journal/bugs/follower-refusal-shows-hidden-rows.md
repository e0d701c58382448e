# A follower's refusal told of the rows that a view hides

**Found by** the tester of the followers' check (a model). No release has it.

**How it showed.** A view joined a table with expired rows to another. `WHERE seq >= ascii(substr(secret, 1, 1))` failed with "this read starts at _seq 72", a letter of a row that the join left out.
A position that was sought by key told whether a hidden key had expired, and its number. Expired keys could be read letter by letter too.

**Cause.** The check computes a position from one side of a join, before the join hides any row. Its second search read the key index and `keys.t`, which no view's grant covers.

**Fix.** A position from a table that the role may not read is refused, whatever the rows are.
Leaving the number out of the message was dropped, since comparisons could still probe by whether the error comes. Skipping the check would let such a job miss rows silently.

The first fix still ran scalar subqueries. One that was a view's own column was then computed, and named, even if the view showed the role no row.

**Tests.** `ExpiryTest.aFollowersRefusalTellsNothing…` and `aRoleFollowsAView…`.
