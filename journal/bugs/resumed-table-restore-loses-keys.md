# A resumed `restore --table` lost keys, stored rows twice and reported success

**Found by** the tester of the operator's tools (a model).

**How it showed.** A backup added the keys of 500 expired rows while a restore was interrupted. After the second try, 500 rows were there twice, and all resends of the expired ones won.

**Cause.** The name of the working table was a hash of the whole rows' files only. So the second try took it over, with its positions shifted by the new keys.

**Fix.** The hash covers the files of keys, the closed bound and the unsaved keys too. A table with none of those keeps its hash, so its restore resumes across an upgrade. Any other begins anew.

**Test.** `BackupGuardsTest.aTableGetsTheKeys…`.
