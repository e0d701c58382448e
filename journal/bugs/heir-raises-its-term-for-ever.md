# An heir that could not win kept everyone else from winning

**How it showed.** `LeadershipTest.anHeirThatCannotWinIsTried…` failed once in a full check, whose output is lost. In a run that passed, the ledger had no leader for 44 s and 51 terms. The test waits for 60 s.

**Cause.** A voter that is told to stand skips the pre-vote, and Ratis 3.3.0 skips it in every further round too. An heir whose calls were lost so spent its own vote in each new term. The old leader, which needed that vote, won only by luck.

**Fix.** `ForcedElection` turns the pre-vote back on once the first round has begun. The gap was then 0.9 and 1.8 s. Ratis has no option for it, so this sets a private field.

**Test.** `LeadershipTest.anHeirThatCannotWinStandsOnlyOnce…`.
