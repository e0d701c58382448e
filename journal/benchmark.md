# The benchmark's design

## Checking every answer during the stream

A report's answer depends on which rows its watermark covers, and the generator cannot keep 400
million rows. Three things make an exact check cheap:

- A winner is a pure function of the seed, its feed and its ordinal.
- A feed has one statement in flight, so a watermark covers a prefix of each feed.
- Prefixes only grow, so one sweep over the generator answers all of a run's reports.

Recomputing each answer as it arrives was rejected on paper: R5 needs a pass over all history, nine
times a second, on the cores under test. The sweep runs after the stream instead. The oracle was
itself checked against ClickHouse and PostgreSQL, which agreed on all five reports at 3 million rows.

## Differing resends

The oracle must know which of two differing rows wins. Making a feed wait until the original is
acknowledged would couple all feeds: one row in 2,000 differs, so nearly every large statement would
wait for some other feed, and one stalled feed would look like a stalled cluster. Instead a differing
resend picks its target among rows that are already acknowledged. Winners stay a pure function of the
seed, and only the losers depend on timing. Real races for one key are left to the promise check.

## Measuring "readable"

| Option | Verdict |
|---|---|
| Compare `watermark()` with rows acknowledged | Does not say whose rows are covered. |
| Look up a sample of keys | Misses the rare slow statement, which is what p99.9 is about. |
| Poll `WHERE _seq >= last GROUP BY feed_id` | Chosen. It times every statement through a real read, and checks atomicity as it goes. |

The price is that figures include up to one poll (20 ms) and one query, and that the nodes' CPU
includes 50 small queries a second.
