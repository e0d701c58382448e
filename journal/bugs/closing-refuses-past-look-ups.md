# After a closing, every look-up at an earlier watermark was refused

**Found by** the positions tester (a model).

**How it showed.** Once January's keys were spent, the look-up of a row of June at a watermark before the expiry got `72000`, although a scan gave the row.

**Cause.** A key shard refused such a watermark if the table had any spent key.

**Fix.** It refuses only if one of the sought keys is spent.

**Test.** `ForgottenKeysTest.onlyTheLookUpOfASpentKeyIsRefusedInThePast`.

**Cost.** Such a look-up unpacks each of its keys once more.
