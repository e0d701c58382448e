# An arrival time behind a slow entry was too early

**How it showed.** In a recorded history of five nodes, of which two paused again and again, one row's `arrival_time` was 0.38 s before it was sent.

**Cause.** The timeline's clock stands until a stamp tells when the watermark rose. If the leader made an entry before it saw the rise that the
entry before brings, the rows took the last stamp's time. They were early by as long as that entry had waited. The rule is the same in 0.5.0.

**Fix.** If its stamp would be over 0.25 s early, an entry numbers no rows. The leader offers them again, as it does after a lost entry.
The ledger decides that as it applies the entry, so it holds across a change of leader too. A new field of the entry asks for it, and older logs replay as before.

**Not chosen.** A leader that holds rows back cannot know whether an entry that timed out, or another leader's, will still be committed.
A stamp with the rows' time and the old watermark is false if its leader had been deposed unawares. A blind stamp would refuse times in a cluster that is only busy.

**Test.** `TimesUnderFaultsTest.rowsBehindASlowEntry…`.

**Cost.** While commits take over 0.5 s, rows can wait for one or two more.
