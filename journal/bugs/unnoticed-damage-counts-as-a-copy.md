# The only sound copy was retired beside damage that nobody had noticed

**How it showed.** One holder of a segment was down, and the two others had flipped bits that their scrubbers had not reached. `RETIRE NODE` went through, and so did an empty
folder at the address. The rows could not be read again.

**Cause.** Holders said which files they had, and did not read them. `RETIRE NODE` also took known damage for a copy, without a word to the operator.

**Fix.** After that inventory, `OtherCopies` has one copy of each log, segment and lot read through, by the request that repair uses before it drops a holder. The holders share the work, one file
each at a time. Damage that is found is marked, so the next attempt is refused by the inventory alone. Giving up the last sound copy takes `ACCEPT DAMAGE`.

The reading can outlast the 5 s of a joining node's call. Its calls through one node share a check (`Replacements`), and only a call that still waits can retire the member. Otherwise a node
that was started with its disk unmounted, and then put right, would be retired minutes later.

A needless refusal would send the operator to `ACCEPT DAMAGE`. So a table that is dropped meanwhile needs no copy, and each segment of a lot gets the 10 s of a single one.
Repair's 1 s is too little for wide rows on a slow disk, and every attempt would time out.

**Not chosen.** Trusting the scrubber's last pass: that may be days old. One request for all of a holder's files: no timeout suits it, and every holder would read everything.

**Tests.** `RetirementTest`, `RetireNodeTest` and `ReplacementsTest`.

**Cost.** A replacement waits for as much reading as the member held. A node's seeds [share one check](emptied-node-joins-late.md).

**Limits.** The page cache may answer for a disk whose own bytes are damaged.
