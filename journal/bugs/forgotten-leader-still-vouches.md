# A leader vouched for a floor after its answer was forgotten

**Found by** a developer (a model), by reading the survey, and by the first seeded histories that ran through [its rounds](early-answer-proves-a-floor.md). 0.6.0 has the same code.

**How it showed.** Of five voters, only the leader and O had an entry, and O restarted on an older folder. X answered O without the entry, and the leader with it. The leader then reached X, committed, and restarted or was given up.
O heard of that and forgot the leader's answer. X and the other two were still a current majority, so O took a floor without the entry, and helped to elect a leader that lacked it. That takes one restored voter.

**Cause.** `Survey` kept the highest term in which a leader had answered apart from the answers. That outlived the answer, which alone showed the entry.
The model had missed it, since it built a new `Survey` from the remaining answers at each step.

**Fix.** That a voter leads is now forgotten or replaced together with its answer.

**Tests.** `SurveyHistoriesTest.aLeaderThatHasRestartedSince…` and `noRandomHistoryLosesTheEntry` lose the entry without the fix. `EarlyAnswersTest.aLeaderThatRestartsAfter…` shows the wait on five real voters. The loss was not staged on separate processes.

**Cost.** If the leader restarts or steps down in the middle of a voter's survey, that voter waits for the next leader, or for all voters.
