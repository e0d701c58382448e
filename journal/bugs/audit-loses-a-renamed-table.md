# `verify` called a sound table wrong if it was renamed during the audit

**Found by** the tester of the operator's tools (a model).

**How it showed.** A table with expired rows got another name after the audit was planned. The result was `WRONG, for 0 keys`. A renamed table with versions silently missed the check of `latest`.

**Cause.** The audit reads rows at its watermark, where the old name holds. It looked the floor, the options and the forgotten rows up by that name too, but listings have today's names.

**Fix.** `ListedTable` looks them up by the table's id, which is noted before and after planning. The file of `--resume` is unchanged.

**Test.** `CommandsDuringExpiryTest.anAuditKnowsTheFloor…`. It fails if either the floor or the options are looked up by name. At first it missed the floor, since its rows expired only after the audit's watermark. **Cost.** Two more queries for each audit.
