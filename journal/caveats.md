# What became of the manual's caveats

A reviewer (a model) listed 45 places where the manual of 0.6.0 promised less than users would expect. "Listed" means in the [known issues](../docs/known-issues.md), with a test.
A developer (a model) who had not written this table checked it against the pages and the bugs' entries, and that their tests exist. Its last row had only said "Corrected", and 42 and 43 had been met by weaker promises.

| | Caveat | Outcome |
|---|---|---|
| 1 | One faulty key shard decides | Mended while two copies answer, and the rest is listed: [one key shard decides alone](bugs/one-key-shard-decides-alone.md) |
| 2 | Memory snapshots and clones | Clones are mended: [two clones both vote](bugs/two-clones-both-vote.md). A running node's snapshot is listed. |
| 3 | Old images and folders | Mended in part, and listed: [old folder with the longer history](bugs/old-folder-with-the-longer-history.md) |
| 4 | A clock or a slip deletes rows | Clocks are mended: [wrong clock expires a table](bugs/wrong-clock-expires-a-table.md). An admin's own bound is an order, as `DROP TABLE` is. |
| 5 | A swap in a second transaction | Mended: [later swap hides rows](bugs/later-swap-hides-rows.md). recovery.md's copy is for doubted verdicts, above which nothing can be read. |
| 6 | Trailers | Mended in part, and listed: [balance stored as a trade](bugs/balance-stored-as-a-trade.md) |
| 7 | Base64 decimals | Mended but for mixed input, which is listed: [base64 decimal stored as digits](bugs/base64-decimal-stored-as-digits.md) |
| 8 | `adbc_ingest` | Mended: [adbc ingest changes decimals](bugs/adbc-ingest-changes-decimals.md) |
| 9, 10, 14 | Following jobs | Mended: [follower counts twice or misses rows](bugs/follower-counts-twice-or-misses-rows.md). Following by time is listed. A backup cannot know the winners that came after it. A condition that is no bound on `_seq` still filters what is left: nothing tells it from a report's. |
| 11 | Expiry outruns backups | Mended: [rows expire for another folder](bugs/rows-expire-for-another-folder.md), [rows freed under a backup](bugs/rows-freed-under-a-backup.md), [restored latest shows amended version](bugs/restored-latest-shows-amended-version.md) |
| 12 | Half of a load | Mended for backups and floors, with a listed rest: [backup or floor splits a load](bugs/backup-or-floor-splits-a-load.md). A reader still sees all up to its watermark, as promised. |
| 13 | A failed pipeline | Mended: [pipeline keeps its first rows](bugs/pipeline-keeps-its-first-rows.md) |
| 15 | The past changes | Listed |
| 16 | The past of `keys.*` | Mended: [keys forget open losers](bugs/keys-forget-open-losers.md) |
| 17 | A correction loses | No bug: the first row wins, and `excluded.*` shows the other. |
| 18 | SQL rounds | No bug: PostgreSQL does the same. The pages now agree. |
| 19 | A misnamed field | Mended but for older subscriptions, which are listed: [renamed or late field vanishes](bugs/renamed-or-late-field-vanishes.md) |
| 20 | A report lacks the newest rows | No bug: it is whole up to its watermark, and `winnow.fresh` waits. |
| 21 | Decay | Mended: [retire trusts the page cache](bugs/retire-trusts-the-page-cache.md), [dead disk keeps its copies](bugs/dead-disk-keeps-its-copies.md), [lost volume raises no alarm](bugs/lost-volume-raises-no-alarm.md). Damage in every copy is beyond F, and is refused. |
| 22 | A backup ends the way back | Mended: [backup ends the way back](bugs/backup-ends-the-way-back.md). A file that 0.4.0 wrote without some rows is whole, so only its cluster can tell. The next backup asks it. |
| 23 | Small clusters | No bug: two nodes have no minority to lose, and two copies of three survive one loss. `status` answers without a majority, so it can only show its own node's state. |
| 24 | Kafka's losses | Unnamed ones are mended: [kafka rejected row hidden](bugs/kafka-rejected-row-hidden.md). What Kafka has lost has a row, and stopping would lose more. A message of 1 MiB has its row too, with its offset, so the feed can send it again. |
| 25 | A restore brings roles back | No bug: so does PostgreSQL's. The page now names closings and expiries too. |
| 26 | A dropped role's name | Its connections are mended: [dropped role goes on](bugs/dropped-role-goes-on.md). Without secrets anybody can give an admin's name anyway. |
| 27 | Taking access away | No bug: PostgreSQL too ends no connection at a new password, and undoes no commit at a `REVOKE`. |
| 28, 29 | Stolen secrets and disks | No bugs, but missing features: revocation, encryption of files, erasure. |
| 30 | Side channels | No bug: rights.md promises neither timing nor totals. CSV keeps text unchanged, and `.xlsx` is for spreadsheets. |
| 31, 32 | Minorities, and a majority that waits | Listed |
| 33 | The five seconds under overload | Mended: [overload delays readable rows](bugs/overload-delays-readable-rows.md). The late runs in sizing.md and three-sites.md are of earlier builds, and were not repeated. |
| 34 | A lost key range stops the watermark | The wait itself keeps reads whole. Its length: [lost key index rebuilds slowly](bugs/lost-key-index-rebuilds-slowly.md) |
| 35 | The target rate | No bug of correctness. sizing.md has what was measured. |
| 36 | Rows end | No bug, since an admin asks for it. The pages now agree. |
| 37 | Reads that never succeed | Exports are mended: [long export under retention](bugs/long-export-under-retention.md). So are views: [view far behind](bugs/view-far-behind.md). A first read after billions of amendments is refused while its set is unknown, as the brief asks, and the fetch goes on for the next. That size was never run. |
| 38 | A majority refuses work | Mended: [lost appends refuse writes](bugs/lost-appends-refuse-writes.md), [repair fills the disks](bugs/repair-fills-the-disks.md), [overlapping loads starve a closing](bugs/overlapping-loads-starve-a-closing.md). `23514` after `40003` is no bug: a closed period's keys may go, so its resends cannot be judged. The closing is a fence, so a look-up after it tells for good whether the rows are stored. |
| 39 | The promise check | Mended for errors and zones: [promise check excuses errors](bugs/promise-check-excuses-errors.md). promises.md lists what it leaves out. |
| 40 | How many ways break the promises | Mended: the known issues are one list that begins with lost rows and wrong answers, and the README describes them. |
| 41 | Stopping a query | Mended: [query waits for its own disk](bugs/query-waits-for-its-own-disk.md). Both pages now say that a large commit can be canceled until the ledger has it. |
| 42 | Queries are refused with `53000` | Listed, and the promise is back: [heavy queries refused](bugs/heavy-queries-refused.md). `53200` is no bug: memory.md has always let a query without room be refused. |
| 43 | Bounded for ever | All three are listed, and the promise is back: [times and far stubs stay](bugs/times-and-far-stubs-stay.md), [freed names pile up](bugs/freed-names-pile-up.md) |
| 44 | Where a statement is divided | No bug: up to 16 MiB it never is, and above that it may be. judging.md now explains the margin. |
| 45 | Stale sentences | All four are gone. |
