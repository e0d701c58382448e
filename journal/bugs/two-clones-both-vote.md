# Two clones of a stopped voter both voted

**Found by** the tester of the restart note (a model), in the search of `SurveyHistoriesTest`. It was listed as having no fix.

**How it showed.** A stopped voter's machine is cloned with its memory. Both start, and both pass their first survey before the witness hears that either has. One acknowledges an entry, and the other elects a leader that lacks it.

**Cause.** Both took the note's incarnation plus one, so nobody could tell them apart.

**Fix.** The step is random, and the first survey announces the result. The second takes it, as before, and fails if it finds a higher one announced. Some witness hears both the lower clone's second survey and the higher one's first,
and stops whichever comes later. Announcements lie among the incarnations, under the member's negated id, so 0.6.0 witnesses store and repeat them. A note that names no witnesses is no longer taken over at all.

| Tried or considered | Outcome |
|---|---|
| A random step alone | Loses an entry in the model: the higher clone displaces the lower, and lacks what that acknowledged. |
| The witness says what it knew before it was told | A lost answer hides that, since the repeat finds the asker's own incarnation. Reasoned. |
| The witness keeps the first user of each note | Sound, but a new stored field, so it would hold only after the upgrade is finalized. |

**A copied note** was the other way in: one from a running node, written back into the same file beside a restored folder. The note now holds a recent time of its file's modification, and is void if the file was written over a second later.

**Tests.** `UsedNoteTest.twoClonesOfAStoppedMachineDoNotBothVote` on real voters, and `NoteFileTest.aCopyThatIsLaterWritten…`. In the model no history of two clones loses an entry: all 7,534 states with two starts,
105,985 with a third start after both first surveys, and 30,000 random histories each for three voters, five, and a replacement. Without the announcement the random histories find a loss, except among five. The test runs fewer.

**Cost.** A clone that loses surveys afresh and displaces the winner, so both may wait for an absent voter. Twice a second the note is written three times instead of once.

**[A stated limit](../../docs/operating/tolerance.md#a-running-voter-that-is-resumed-from-saved-memory).** A resumed snapshot of a *running* node can lose entries, with or without a note. To it and to a voter that was cut off, it was merely paused while the third died, and those two must serve.

In full, let 3 lead and be cut off. In one history 1 is paused, 2 dies, and 1 goes on. In the other 1 is saved, elects 2 and commits with it, 2 dies, and 1 is resumed. 1 and 3 hold the same bytes in both, and when they meet, 3 commits at the same index.
A model that had not written this entry tried to refute that, by reasoning:

| Attempt | Outcome |
|---|---|
| Give up the restart note | The resumed process never restarts, so it reads no note. |
| Survey again after a jump of the clock, or a broken link | A hypervisor need not advance the clock, and a cut breaks links too. A paused or cut-off voter beside a dead one would then stop the cluster. |
| Survey again when the hypervisor's generation counter changes | That lies outside the saved bytes, so it could tell the histories apart, on hypervisors that have one. It would have to be read before each vote and acknowledgement. Not built, and it cannot be tested without such a machine. |
