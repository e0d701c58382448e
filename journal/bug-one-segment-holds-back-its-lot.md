# One segment without a sound copy kept its whole lot short of copies

**Found by** the authors of the archive (models), who listed it as a limit.

**How it showed.** With every copy of one archived segment damaged, a lost holder of its lot was never replaced. All other segments of
the lot stayed one copy short for good.

**Cause.** A node proposed itself as a lot's holder only after every fetch had succeeded.

**Fix.** While a lot has too few holders up, a segment whose fetch ends in damage does not stop the join. The new holder is then like
one that has lost that file. It reports the lot as lacking and keeps asking for the segment. It does not vouch for the lot, so no holder
is dropped on its account, and no damaged copy is thrown away. Moves for balance still need every segment.

**Test.** `ArchiveTest.aSegmentWithoutASoundCopyDoesNotKeepTheRestOfItsLotShortOfCopies`, which was expected to fail before. It also
puts a sound copy back, and sees the new holder fetch it.

**What stays.** A node that holds such a lot cannot be drained, since nobody vouches for it. It can be retired.
