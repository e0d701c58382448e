# Restoring a materialized view over expired rows flooded the log

**Found by** the tester of the operator's tools (a model).

**How it showed.** Nodes logged four stack traces a second during a whole restore. The answers were right.

**Cause.** A view's stored groups are named by its table's floor at the present watermark. During a restore that watermark starts at 0, where the floor cannot be told.

**Fix.** No view is kept or listed with a keeper while a restore runs. Its groups could not be made then anyway.

**Test.** `RestoredViewTest`.
