# Forgetting dropped names and old times

Two things grew for as long as a cluster lived: the name of each dropped table, in every node's memory, and the pages of times, by up to 4 MB a day on each voter.
Both serve the past, so whatever goes must turn answers into refusals, and never into other answers.

## Names

| Option | Outcome |
|---|---|
| Forget past a count, and refuse every later name below that watermark | Tried before. It refuses the past of all new tables. |
| Move the names to the voters' disks | Not built. The entry that gives a name must decide by the state alone, and the disk would still grow. |
| The newest 4,096 exactly, and a Bloom filter for the others | Chosen. After 20,000 dropped names the catalog has under 5,200 items, where it had 20,001. |

A name is forgotten only if nothing that it ever meant is left. Giving one that the filter may have restores a history of one meaning, "gone, until the latest forgotten drop", so every reader of the history is unchanged.
A false hit refuses old watermarks, takes a sequence number, and turns on the checks of a swapped table. By the formula for 2^20 bits and four probes, that is 1% of new names after 100,000 forgotten ones, and half after 500,000.
A full filter is the first option.

The sweep runs inside the commit that brings the history to a multiple of 1,024, so it depends only on the entry and the level.

## Times

Only a prefix goes: pages whose stamps end before the lowest number in any log, segment or stub. The entry checks that itself. A page in the middle cannot go although its own rows have, since `as_of` at that time still reads older rows.
So one table that never expires keeps all later times. That is the price of its past, and no leak.

The single file became files of 1,024 pages. Punching holes would need a call that Java lacks, and copying the rest would stall the keeper for as long as gigabytes take.

I first meant to forget at once. But a backup's folder proves that it belongs to this history by the stamps of its last run, and a cluster whose tables are all replaced each night would have needed a new folder daily. Hence the 90 days.

A job's position in time is checked against the time of the floor. If that is forgotten, the first kept time stands in, which can only refuse more.

## With other features

| Feature | What happens |
|---|---|
| Expiry, closing | Stubs keep their times, since `keys.*` shows them. `EXPIRE BEFORE` a forgotten number or time does nothing. |
| Amendments, changed columns, rights | Nothing changes. |
| Swaps | Names of living tables are never forgotten. |
| Backup, bucket, restore | The filter is an item of the catalog. A forgotten page that was never saved counts as lost, and the restored cluster refuses it. No page goes during a restore. |
| A full disk | Deleting needs no room. A failed deletion is tried again. |
| A wrong clock | One that is ahead shortens the 90 days. No page with a row or key goes. |
| Half upgraded | Nothing is forgotten, and all pages go to the one file, until level 3. |

`HistoriesTest` reaches neither: it would need 5,000 tables, or 90 days. `FreedNamesTest`, `OldTimesTest`, `StampFilesTest` and `ForgottenTimesTest` do.
Names were also tried once through SQL, with 5,200 dropped views, a backup and a restore. A reused name was refused at its old watermark, and a new one was answered. That takes 73 s, and so is not among the tests.
