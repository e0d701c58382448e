# The record of times grew with the rate of rounds

**Found by** the tester of the core (a model).

**How it showed.** Awaited statements of two rows grew `timeline/stamps` by 59 to 142 MB a day on each voter, where the manual said 4.

**Cause.** `as_of` must answer each watermark as it is, and lower any other number so that it splits no statement. So each round with a statement of several rows had a stamp of its own, of 11 bytes.

**Fix.** Once stamps come faster than four a second, such rounds share a stamp, which lists their lengths in `RoundEnds`. Equal lengths in a row are counted. The first 128 stamps of a burst stay apart, so occasional statements keep their exact times.

| Also weighed | Why not |
|---|---|
| Thinning out old pages | A watermark that was answered would later be lowered, and a time would get another answer. |
| Compressing the pages, with no change of stamps | Each round's time is noise of several bits, and a page would need thousands of stamps from every node's state. |

No design can do without the lengths, since they are the answers. So rounds of uneven sizes still cost a byte each.

**Cost.** Under such a stream, times are as precise as the manual promises, 0.25 s, and no longer to the round. Pages and backups with such stamps have new formats, from level 4. A stamp in those takes 23 bytes, so the least is 8 MB a day.

**Tests.** `TimelineTest.fourHundredRounds…` and `BackupPastTest.roundsThatShareAStamp…`. Four tests had filled a page by sending small statements, and now add stamps by other means.
