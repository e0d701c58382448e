# A copy from before another swap took the name, without the rows that had come since

**Found by** a tester of the core (a model), in a recorded history with two swapping clients beside feeds. c6ed313f has it.

**How it showed.** One admin copied a table. Another copied it and swapped, and the feeds went on. The first one's swap was accepted, and the table went from two rows to one.

**Cause.** A copy was compared only with its own source, which had stood still since the other swap, or was gone. The name's present holder was checked for its options, and not for its rows.

**Fix.** A copy of an earlier holder counts as a copy of the present one from watermark 0, but only when it takes the name. A dropped source leaves its names with its copies.

**Not chosen.** Passing the links on to the successor at a swap. A copy that is only kept would then forbid every later drop of an old table, and a drop that comes before the rename has no successor yet.

**Limit.** Any query that copies from the present holder makes an ordinary link, even one with a condition that leaves rows out. That holds for every copy.

**Tests.** `SwappedCopyTest.aCopyFromBeforeAnotherSwap…` and `aCopyThatIsOnlyKept…`.
