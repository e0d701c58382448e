# On a nearly full node, stalled INSERTs held up other feeds

**Found by** the tester of the judging and memory fixes (a model).

**How it showed.** One node of `256m` had 25 MB free, and three senders stopped within INSERTs of 6 MB there. Another feed's INSERT of 4 MB waited 30 s and failed with `53200`, although [a feed that stops should hold up nobody](../../docs/guide/writing.md#transactions-and-the-acknowledgement). It passes with room on the disk, and on 0.6.0.

**Cause.** The fix for [a nearly full node's refusals](full-node-refuses-small-statements.md). Below half of the disk's reserve, `Inbox.body` does not spool a long message. It claims memory before the message has arrived, and keeps it for up to `client.stall_millis`. That fix stays: without it, such a node refused ordinary statements with `53100` although nobody stalled.

Rows that fit neither in memory nor in the spools' share of such a disk still get `53100`, where 0.6.0 went on to the disk's last byte.

**Fix.** A sender that holds such memory loses it, and its statement, once it has sent nothing for a second while another waits. Its connection stays usable. Several that stall cost a second each, and one that trickles keeps its memory.
Spooling within the rows' share was not chosen: stalled messages would take the room of rows, which cannot wait. The `53100` stays, since the last of the disk is the ledger's.

**Test.** `StalledInsertsTest`.
