# A map with `$deleted` and `payload.after.id` was accepted, and then refused every row

**Found by** a tester (a model).

**Cause.** `Deletions` looked for `op`, `before` and `after` only at the top of the row.

**Fix.** It looks inside `payload` if the map does.

**Test.** The load of Debezium's changes in `FilesTest`.
