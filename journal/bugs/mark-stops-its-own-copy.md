# After `mark-moved`, neither folder started

**Found by** a tester of the operator's tools (a model).

**How it showed.** The steps for a move were followed where the copy could see the old folder. The copy ended with "its copy db2 has gone on since", though it was that copy.

**Cause.** A mark let only the folder pass whose path it named, and an operator's mark is in any words.

**Fix.** A copy that has all of the old folder's entries replaces an operator's mark by its own, which then stops any further copy. Only a copy's mark begins with a slash, so the format is as it was.

**Test.** `SoleVoterCopyTest.theFirstCopyInReach…`.

**Cost.** The mark no longer stops an equally recent copy in its reach while the intended one runs on another machine.
