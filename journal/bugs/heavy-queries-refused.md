# Heavy queries were refused with `53000`, where they should wait

**Found by** the reviewer of the manual (a model), as [caveat 42](../caveats.md). Weakening scheduling.md was no fix, and is undone.

**Cause.** A node holds at most 256 shuffles, and has one thread for slow scans for each 8 MB of heap.

**Two plain fixes do harm.** If shuffles simply waited at a full node, they would keep their places on others, and two full nodes could wait for each other for ever.
A slow scan that may not stand aside would keep its thread, and hold up every cheap one.

**Fix for shuffles.** A job waits only while a node has 256 *older* ones, by the time of day at which each began, and then by its id. That order is the same everywhere, so the oldest job never waits, and no line for the cluster is needed.
A wrong clock changes only who goes first. A node keeps nothing of a job that waits: its coordinator sends the stage again. A late stage of an old job may take a node past 256.

**Fix for slow scans.** One that finds no thread gives up its batch, and its read joins the holder's line (`SlowReads`). The coordinator asks again every 100 ms, which costs no scanning. Reads leave the line in order, each for one turn with one worker.

A coordinator of 0.7.0 still passes the refusals on, a shuffle's as `57P03`.

**Tests.** `WorkerTest`, `StepWatchTest` and `SlowScansTest`. Passing 256 shuffles takes over a dozen coordinators, so three real nodes ran once with a limit of 1: 18 joins at once were put off 165 times, and all gave the right answer.
