# A long export of a table with a retention is refused every time

Open. It is a refusal, and no file is written.

**Cause.** Rows are freed 20 s after the floor has passed them, whoever still reads them. An export begins again once, which helps only if it fits between two steps.

**Not done.** A reader would have to hold the freeing back. That takes a lease which survives a change of leader and ends when its reader dies, and a limit, so that no reader can fill the disks.

**Test.** `CommandsDuringExpiryTest.anExportOutlastsTheStepsOfARetention`.
