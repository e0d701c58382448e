# A slow store was taken for a silent one

**Found by** a tester (a model). No release had it.

**How it showed.** At 200 kB a second for each connection, cold scans failed with "the store does not answer" while bytes flowed.

**Cause.** Only a finished request, of up to 1 MB, ended the 4 s of silence that a read puts up with.

**Fix.** Any bytes of an answer end it.

**Test.** `ColdRowsTest.aStoreThatIsSlow…`.
