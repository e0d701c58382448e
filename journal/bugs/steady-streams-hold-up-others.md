# Once readers were counted, steady streams held up other feeds

**Found by** a tester of [that change](../ways-in-are-counted.md) (a model), before any release had it.

**How it showed.** On `256m`, a COPY sent one row of 1.1 MB and then short ones, without a pause. A subscription to another table stored nothing until it ended.
And five open COPYs into 1,500 columns had nine more refused, while one short JSON row for a table of 40 columns waited 27 s.

**Cause.** The reader went on filling its doubled buffer, so a row that had long been whole kept its memory until another megabyte had trickled in. Kafka's messages needed that same pool.
Small claims stood in one fair queue behind large ones that could not fit.

**Fix.**

- An enlarged buffer is filled only up to a line end. A text of many lines is looked at in growing steps, of up to a sixteenth of its length.
- A subscription uses no pool that a client can hold. Kafka's own share already limits how many read at once.
- Columns are paid from spare memory first, of which wide tables leave half. A small claim that fits passes the queue. A column of CSV costs 256 bytes, and not 400.

**Still so.** A sender within a long row keeps its turn unless it [trickles](trickling-sender-keeps-its-turn.md). Streams into very wide tables are limited in number.

**Tests.** `CountedRowsTest.aLongRowsMemoryGoes…` and `LongRowsTest.neitherALittle…`.
