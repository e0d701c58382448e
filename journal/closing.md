# Closing periods, and shedding their keys

## The problem

Expiry keeps keys, so a table that only expires still grows. In `winnow bench retention --statements --open --day-seconds 6 --memory 1g`, three nodes went from
486 to 1,654 MB of disk between days 8 and 30, and from 157 to 298 MB of heap. Forgetting keys by age would let a late resend win. A key can go only when no row with it is left or can come.

## Who checks the period

The ledger sees no rows, so the entry that numbers them needs some evidence.

| Option | Cost | Outcome |
|---|---|---|
| Each report and `Length` carries its rows' least value | 8 bytes for each key column in every cut, for all tables, since any may be closed while rows are under way | Not built. |
| The check that rights use: a fence follows the change after a while | Rows can be numbered between the two, so the closing's number would prove nothing | Not safe for shedding keys. |
| The closing's entry is itself the fence | Reports under way are made again | Chosen. Rules of up to 500 tables share an entry. |

A closing records where its own table's rows end, not the cluster's number. Retention does not raise an idle table's floor, which would then never reach the cluster's number.
A table keeps at most 128 closings. Past that the most crowded one is left out, which only delays some keys.

## How keys leave the index

| Option | Outcome |
|---|---|
| Cut the front off the key log, and drop its entries in merges | Not built. Tables share the log's blocks, so one table that never expires, or one key dated ahead, pins them. It would still need the rewrite. |
| Rewrite a shard at one half spent, as dropped tables did | The index would swing between one and two times its live size. |
| Rewrite at one fifth | Chosen. With seven days of keys that is every second day, and the index swings between 212 and 245 MB. |

That is the main cost. In the last ten days of the run above, with closing, days with a rewrite took 13.4 to 14.2 µs of CPU a row on all nodes, and the others 8.0 to 9.7.
Without closing the last days took 7.5 to 9.0. So shedding costs about 2.5 µs a row, or 240 ns for each key that a copy moves.
Of a profile's samples in it, 60% were in `adopt` (filter, runs, log), 23% in reading the old log, 11% in merges, and 6% in counting.
By that cost, a threshold of a third would halve it, for an index that swings by half. Cutting the log in place is where the rest lies, for a cluster with one large table.

Spent keys are counted by reading the log up to the closing's number. An estimate from that position alone would count other tables' keys, and rewrite for ever.

## How stubs go

A stub has its segment's checksum and bytes, so it cannot be thinned row by row. The leader asks a holder for the greatest value among its winners, and removes it when that is spent.
The span of times in the ledger would not do, since it is of the first date column, which need not be the closed one.
A volume goes whole. Returning its survivors to the ledger could reuse a lot's id. So one far-off date keeps a stub, or a volume of them.

## Checks

The simulator closes in small and large transactions from seed 2,500,000 on. Of the first 524 seeds one failed: a volume's list stayed on disk when its stubs were removed before any entry named it.
Such a list is now deleted. Three planted bugs failed 5, 7 and 10 of 24 seeds: no fence, an open day counted as spent, and a stub removed early.

The heap of the fast-motion run still rose by 4 to 9% after day 8. Histograms of a run of 60 days showed caches with fixed limits that were filling: recent entries, stamps and plans.
