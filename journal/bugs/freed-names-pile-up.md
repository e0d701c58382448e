# The ledger kept every dropped name for ever

**Found by** the tester of the recorded history (a model), by reading.

**Cause.** A name's history stays after a drop, so that a later table of that name is not read at an old watermark. Nothing removes it, and every node holds it in memory.
Only names that are never used again add up.

**Attempt.** Past 10,000 freed names, the ledger forgot them and recorded the watermark. Any table or view that got a name later, even by a rename, was then refused at earlier watermarks,
since bounded memory cannot tell which names were used. That takes answers away from users who never met the growth, so it was not kept. The marks could go to the voters' disks, as old times do.

**Fix.** [A filter of the forgotten names](../forgetting-names-and-times.md) tells nearly all new names from them.

**Test.** `FreedNamesTest`. No heap was filled this way.
