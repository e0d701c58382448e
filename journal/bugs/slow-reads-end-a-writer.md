# With slow disk reads, a closing ended every node that took small statements

**Found by** a tester of the core (a model).

**How it showed.** Three nodes of `256m`, whose reads took 20 ms each, took single rows from 240 connections. After `ALTER TABLE ... CLOSE`, all three stopped with `IllegalArgumentException: 1 > 0` in `KeyOffers.read`.

**Cause.** A writer queued a reading of keys for each report, without a bound. By a reading's turn its extent had closed at fewer rows, and was frozen. The store vouches only for numbered rows, so it handed out the shorter segment.

Taking small appends' keys from their blocks had since removed that reading. But the early reading of large appends had the same shape. It no longer stopped the node, since it fails into a future.
Yet it queued without a bound, on two loops, and from a shorter log it could report a sound file as damaged. So could a round's own readings pile up, once other holders had sent their keys.

**Fix.** Reports of one extent join one waiting task, which looks at the newest ledger state. All readings on other threads pass a `ReadingQueue`, which has a capacity, and asks at a reading's turn whether it is still wanted.
`KeyReader.split` refuses rows beyond its copy's end. [Queues and retries](../queues-and-retries.md) has the other queues.

**The rows after the crash.** On the build that crashed, each feed sent every key twice, and recorded its answers. All three nodes ended, and were started again. Each node then had all 4,503 acknowledged keys, none twice, and none that was refused or never sent.
`raw` had the 8,590 rows that were sent, which are the 4,620 winners and 3,970 excluded rows. That is one run.

**Tests.** `EarlyKeysTest.aWriterThatCannotRead…` and `KeyReaderTest.rowsThatWent…`.
