# `keys.*` forgot losers of an open period, and changed its past

**Found by** the positions tester (a model), and by the tester of the manual's caveats (a model).

**How it showed.** After a closing and an expiry, `keys.t` lacked 100 losers of a day that was still open. At one `as_of` it counted 2,000 keys, and later 1,000.

**Cause.** A stub went once its winners were spent, whatever its losers were. And nothing refused a read of `keys.*` whose stubs had gone.

**Fix.** A stub goes only once all its keys are spent. The entry that removes it notes the watermark and its own index. A block or `as_of` that may have seen more is refused,
unless its filter leaves out the spent keys. The note is a new field, so that half holds once an upgrade is finalized.

**Ways that lost.** Refusing every `as_of` once any key is forgotten would refuse today's watermark for ever. Giving each removal a sequence number needs a cluster that can store rows,
which one with full disks cannot. It [was done later](keys-refused-on-an-idle-cluster.md), once full disks could take a number.

**Test.** `ForgottenKeysTest`. A case of `SpentKeysTest` had counted 500 losers of an open day among the forgotten rows.

**Cost.** A stub with a loser of an open period stays until that closes. `winnow verify` turns the check off, since it allows for forgotten rows itself.
