# An acknowledged row was lost with one restored and one lost voter of five

**Found by** the record tester (a model), by reading the survey.

**How it showed.** An entry reached only the leader and O. O restarted on an older folder, and X told it of a log without the entry. The leader then reached X, and committed with O's earlier acknowledgement.
With the leader given up and X cut off, O and the other two elected a leader that lacked the row.

**Cause.** "Every voter has answered" took answers of any age. It relied on the leader's own answer to show such an entry, and a leader that is given up, emptied or restored shows nothing.

**Fix.** Each voter that turns out so, or answers as not current, outdates the others' answers, including those under way. They still count for the floor's height and for the other two ways to end a survey.
Forgetting them instead could go round for ever between two emptied nodes.

That missed a leader that is given up while only paused, and commits after the new answers. So giving up also outranks its incarnation, which each voter hears before it answers again.
A second record tester (a model) lost the row once more, with an empty node at the paused leader's address. That now outranks it too.

The tester of the ledger fixes (a model) found that `give-up` then spoke of damaged logs, since nobody was listed during the new round. It now says that no voter is awaited.
The test of a returning leader failed once by its own fault: it read "current" and the incarnation at two moments.

**Test.** `EarlyAnswersTest` shows the rule on three voters. The rule is in `SurveyRounds`, which knows no clock. A question that times out changes only whom an operator is told of.
`SurveyHistoriesTest.WithAnswersThatAge` drives that class through seeded histories, with answers under way, restores, and voters that are given up or replaced while they run.
They lose the entry if answers never age, if those under way count, or if nobody is outranked. They also found [another loss](forgotten-leader-still-vouches.md). They are random, and leave out pairs, sole voters and accepted damage.

**Cost.** A full restart takes one more round of questions, about 100 ms. A voter that answers and then dies before the last one is back is now awaited.
A voter that was given up cannot use its restart note when it returns.

In 5 of 24 rounds, the tester of the last fixes (a model) saw `give-up` name a running voter, likely one whose answer had just been forgotten. A voter is now named only if it has never answered, or the last question to it failed. No test shows that.
