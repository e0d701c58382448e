# After one row on which a view fails, `count(*)` of its table hung

**Found by** a tester (a model).

**How it showed.** On three nodes, the count ran into its timeout, where the table gives it in 0.07 s. So did a report that divides by zero in one group.

**Cause.** While one keeper was late, those that had refused were asked again, for any refusal and any number of times. With keepers that each took over 0.15 s to fail, one was always late.

**Fix.** A failure that does not lie in one keeper ends the race. Only a keeper that is making the groups, is behind or was out of reach is asked again, and twice at most.

**Test.** `KeeperRetriesTest.anErrorOfTheQuery…`, `keepersThatAreSlow…` and `onlyARefusal…`.
