# A copy from before another swap took the name, without the rows that had come since

**Found by** a tester of the core (a model), in a recorded history with two swapping clients beside feeds. c6ed313f has it.

**How it showed.** One admin copied a table. Another copied it and swapped, and the feeds went on. The first one's swap was accepted, and the table went from two rows to one.

**Cause.** A copy was compared only with its own source, which had stood still since the other swap, or was gone. The name's present holder was checked for its options, and not for its rows.

**Fix.** A copy of an earlier holder counts as a copy of the present one from watermark 0, but only when it takes the name. A dropped source leaves its names with its copies.

**Not chosen.** Passing the links on to the successor at a swap. A copy that is only kept would then forbid every later drop of an old table, and a drop that comes before the rename has no successor yet.

**Bugs of this fix,** found by its tester (a model), who ran 754 generated sequences on both builds. A nightly exchange of two names was refused, and so was a second table that is swapped through the name `next`: a name that only serves to prepare tables was taken for a fed one.
Passing over each holder that was made under the name let two losses through again, since a table that is made and renamed in one transaction seems made under the fed name. Now a source's name counts for a new table only if an earlier copy was made while the source had it, and an exchange is free only if its holder was made under a free name. A copy of an overtaken copy was not checked once the first source was gone, and is now.

**Cost.** Of 919 generated sequences of copies, swaps and drops, 76 were newly refused where they would have lost rows, and two lost rows in the open form below. Another 66 were newly refused although no fed row was at stake. Most of those take a swap back, and the holder's copied rows count as new. The hint's catch-up gets past that.

**Open.** `DROP TABLE t` in a transaction of its own is not refused for an overtaken copy, or for the name's earlier holder, although a rename may follow. Nothing tells it from an ordinary drop beside a copy that is only kept, or from clearing up after a swap.
`SwappedCopyTest.aDropThatComesBefore…` is expected to fail.

**Limit.** Any query that copies from the present holder makes an ordinary link, even one with a condition that leaves rows out. That holds for every copy.

**Tests.** `SwappedCopyTest.aCopyFromBeforeAnotherSwap…` and `aCopyThatIsOnlyKept…`.
