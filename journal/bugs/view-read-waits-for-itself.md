# A read of a view waited for memory that it held itself

**Found by** a tester (a model), who traced an unsteady run of `aViewWithLongKeysIsReadOnTheSmallestNode`.

**How it showed.** On `256m`, a read of 200 keys of a megabyte took 46 s for 7 s of work, and now and then failed with `53200`.

**Cause.** The coordinator had one reservation for all its pages. That was big, so the statement became the node's one favoured query, and then waited for pages that needed the favour. The view's sample held 23 MB meanwhile, since it was bounded only in rows.

**Fix.** Each page has its own reservation, and an ordinary one is not big. A keeper's work for a query on the same node shares that query's favour. A coordinator gives back its computed values before it waits for a page, and spills if the page is overdue.
A sample first reads 2, 32 and 512 rows, and ends there if the groups are wide. The read now takes 8 s.

**Test.** `SpillableMemoryTest.workThatTheFavoured…`, and the test above.
