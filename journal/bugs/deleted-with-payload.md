# A map with `$deleted` and `payload.after.id` was accepted, and then refused every row

**Found by** a tester (a model).

**Cause.** `Deletions` looks for `op`, `before` and `after` only at the top of the row.

**Fix.** Such a map is refused at once, with the spelling that works for the same messages.

**Test.** A case of the maps in `MessageFormatsTest`.
