# One faulty copy of a key shard decided a verdict

**Found by** the simulator, and listed as a known issue of 0.6.0.

**How it showed.** A copy that called a new key a duplicate, and answered first, got the row excluded. With one other copy left there was no alarm.

**Cause.** The first answer for a range covered the round. Also, two tied copies were both emptied, and the quicker could refill itself from the faulty one.

**Fix.** A verdict takes two copies that agree. A lone answer counts only while every other copy's node is down, does not respond, or tells the leader
that its copy is missing, far behind or on a failing disk. An emptied copy reads only raw rows while the disputed round is open, and its answers to later rounds are withdrawn.
Second answers used to be ignored in a round with a dropped table. Now they are compared on the other tables' rows.

**Test.** `WrongVerdictTest`. The four cases of a wrong first answer, and that of a tied copy, failed without the fix.

**Wrong turns.** The leader first waited 50 ms before it asked the silent copies, which `SequencerTest` showed to delay a lone copy's round. Only a large cluster's leader waits now.
A time limit on the second answer was not chosen, since a faulty copy may well be the fastest.

**Cost.** A round takes as long as each range's second fastest copy.
The wait at first had no end, which [stopped healthy clusters](second-copy-holds-the-watermark.md).

**A lone copy.** While only one copy answered, its verdict was at first committed unchecked, so the times that excuse its siblings decided safety.
Now it counts only after a [recheck](../../docs/internals/judging.md#when-one-copy-is-left). That had been dismissed, since two passes use the same memory and a duplicate that is called new names no row to compare.
But the second pass can read the keys anew, do without the filter and the maxima, and take each key's earliest record, which finds such a duplicate.
`WrongVerdictTest.aWrongAnswerOfTheOnlyCopy…` and `LoneCopyTest` show it. While a range has one copy, its keys are read and sought twice.

**A lone copy's supersessions** were at first not rechecked, and later versions were sought with the filter. Now `SecondSearch` finds each amendment's winner and the row before it
without the filter, and compares that row with the one in `.superseded`, which reads are served from. It reads no further raw rows.
`LoneCopyTest.aSpoiledRecordOfASupersession…` failed before. `anAmendmentSupersedesAVersionThatTheFilterHasLost` passed before too, and guards the new search.
In an index of 4 million keys whose files were cached, 200,000 scattered amendments took 1.0 s to judge and 2.7 s to recheck. As many resends took 1.6 s to recheck. That is one run on a busy machine.
A record could still be [spoiled after its recheck](spoiled-supersession-is-served.md).

**A part that was undone.** The recheck also compared each loser's key with its winner's raw row, so that no unique row could be excluded. The tester of the judging fixes (a model) killed two nodes of five, and resent a million keys scattered over 40 million rows.
The watermark of all tables stood for 37 s in place of 1.3, and writes failed, since each slice cost about a scan of the table's keys. One unreadable winner stood it for 28 s. Scattered rows touch every page, so reading only those would not bound it.
`LoneCopyTest.aUniqueRowDoesNotLose…` was therefore a known bug of 0.7.0.

**A key that was spoiled in an earlier round** stayed open in 0.7.0: the index lacked it, and both passes called its duplicate new. No later check can tell a row whose key A was indexed as B
from a row with key B, short of reading all raw keys. That argument missed that the key can be checked as it enters, which [0.8.0 does](misread-key-reaches-all-copies.md).

With all fixes up to b661075b, `winnow bench --rate 3M --keys random --rows 90M` shows no cost beyond its noise. The versions took turns on 32 cores, and every checked answer was right.

| | M rows/s achieved | Node CPU-s per M rows | Acknowledged to readable: median, ms |
|---|---|---|---|
| 0.6.0 | 2.63, 2.81, 2.78 | 7.40, 6.36, 6.36 | 59, 57, 61 |
| Mended | 2.95, 2.98, 2.98 | 6.27, 6.62, 6.51 | 47, 51, 47 |
