# Bugs since 0.6.0

Each file here is one bug. The table has those that were known in 0.6.0, by number, and those that were found since. The other files are of bugs that earlier releases mended.

The letters stand for lost rows (A), wrong answers (B), outages (C), misread input (D), rights, refusals and tools (E), and tests (F). A number whose parts ended differently has several rows.
New bugs include faults of tests, and bugs that a fix caused and no release had. *Not reached* means that no fix was tried.
[Known issues](../../docs/known-issues.md) has the conditions and tests of what is open, and [the changelog](../../CHANGELOG.md) says which fixes need a finalized upgrade.

| | Bug | State | What is left |
|---|---|---|---|
| A1 | [Rows were acknowledged with all their copies in one site](rows-acknowledged-in-one-site.md) | Mended | |
| A2 | [Ten seconds of a wrong clock expired a table, and closed the next nine months](wrong-clock-expires-a-table.md) | Mended | |
| A3 | [Rows expired that the archive lacked, despite `expire_after_backup`](rows-expire-for-another-folder.md)<br>[`restore --table` dropped `expire_after_backup`](table-restore-drops-backup-guard.md)<br>[A backup lacked rows and keys that were there when it began](rows-freed-under-a-backup.md)<br>[After `restore --table`, `latest` showed a version that had been amended](restored-latest-shows-amended-version.md) | Mended | |
| A4 | [A backup, an export or a floor kept a part of one transaction](backup-or-floor-splits-a-load.md) | Mended | |
| A5 | [A copy that a later transaction swapped in hid acknowledged rows](later-swap-hides-rows.md) | Mended | |
| A6 | [A resumed `restore --table` lost keys, stored rows twice and reported success](resumed-table-restore-loses-keys.md) | Mended | |
| A7 | [RETIRE gave up the last sound copy of a segment](retire-trusts-the-page-cache.md) | Mended | |
| A8 | [Two clones of a stopped voter both voted](two-clones-both-vote.md) | Mended | A running node's saved memory is a stated limit. |
| A9 | [A copy of a paused sole voter served beside it](copy-of-a-sole-voter.md)<br>[Restored machines serve an old history](restored-machines-serve-old-history.md) | Mended | An old folder on a machine that its copy cannot reach, and old images, are stated limits. |
| B0 | [After a join, a uuid was NULL in every row](uuid-null-after-join.md) | Mended | |
| B1 | [A cached sum of the latest rows missed a trade that was cancelled later](cached-latest-misses-cancelled-trade.md) | Mended | |
| B2 | [A job that followed a table counted trades twice, or missed expired ones](follower-counts-twice-or-misses-rows.md)<br>[A job that goes by `arrival_time` counts rows twice after a swap](follower-by-arrival-counts-twice.md) | Mended | |
| B3 | [`count(t.*)` was 0 in the past after `ADD COLUMN`](whole-rows-uncounted-after-new-column.md) | Mended | |
| B4 | [A closed period's total still grew](closed-total-still-grows.md) | Mended | |
| B5 | [A partly restored key folder let resent rows win again](key-files-of-two-lives.md)<br>[One faulty copy of a key shard decided a verdict](one-key-shard-decides-alone.md)<br>[One misread key reached all copies](misread-key-reaches-all-copies.md) | Mended | |
| B6 | [`keys.*` forgot losers of an open period, and changed its past](keys-forget-open-losers.md) | Mended | |
| B7 | [A failed pipeline kept its debit without the credit](pipeline-keeps-its-first-rows.md) | Mended | |
| B8 | [After a rename, the listed query of a view of the latest rows gave other sums](listed-view-of-latest-stale.md) | Mended | |
| B9 | [Repeated times that no leader saw](repeated-times-unseen.md) | Mended | Clocks that go back while all voters' machines reboot are a stated limit. |
| B9 | [One watermark gave two answers after a name was given again](reused-names.md) | Mended | |
| B10 | [`expired_rows` and `forgotten_rows` left out spent keys after a restore](restored-counts-omit-spent-keys.md)<br>[The console's count of differing resends ignored expiry, and gave a false all-clear](console-ignores-expiry.md) | Mended | |
| C1 | [With one dead or hung disk of three, a restarted leader never served](sick-voter-blocks-a-restart.md)<br>[A starting node deleted other nodes' restart notes](restart-notes-deleted.md)<br>[A restarted voter waits for a witness that died at the same moment](witness-dies-during-a-restart.md) | Mended in part | A first witness that dies at the same moment. No fix. |
| C2 | [Repair filled the disks](repair-fills-the-disks.md)<br>[The rewrite after DROP TABLE filled the disks](drop-table-fills-the-disks.md)<br>[Full disks stopped the expiry that would have freed them](full-disks-stop-expiry.md)<br>[Full disks raised no alarm](full-disks-raise-no-alarm.md)<br>[Keys filled a node that took no more rows](keys-fill-a-full-node.md)<br>[Freezing for an expiry on full disks](freezing-fills-the-disks.md) | Mended | |
| C3 | [A round with many bytes of keys ended nodes, again at each start](large-round-fills-heaps.md)<br>[A window's sum of numbers with very many digits ended the node](huge-window-sums-end-node.md) | Mended | |
| C4 | [While one site was away, most votes gathered in another](votes-gather-in-one-site.md) | Mended | |
| C5 | [Look-ups through a node hung as long as its disk did](look-ups-hang-with-own-disk.md)<br>[A query waited for its own node's hung disk, past its timeout](query-waits-for-its-own-disk.md) | Mended | |
| C6 | [Overload kept acknowledged rows unreadable for over 5 s](overload-delays-readable-rows.md)<br>[A leader that was short of processor time delayed readable rows](slow-leader-delays-readable-rows.md) | Mended | |
| C7 | [The watermark stood for minutes while a lost key index was rebuilt](lost-key-index-rebuilds-slowly.md)<br>[Nodes rehearsed while the key index was rebuilt](rehearsal-beside-a-rebuild.md)<br>[An emptied node took two minutes to join a cold cluster](emptied-node-joins-late.md) | Mended in part | The last wait was mended in the simulator, and the run on 40 nodes was not repeated. |
| C8 | [Two lost appends got a table's writes refused](lost-appends-refuse-writes.md)<br>[On slow disks, a lost leader stops writes for over 15 s](slow-disks-replace-a-leader-late.md) | Mended in part | 24 s with syncs of 1 s |
| C9 | [Reports queue for minutes after a large cluster restarts](reports-queue-after-a-restart.md) | Tried and failed | The attempts are from before 0.6.0. |
| D1 | [What a load left out changed how it read the rest](load-reads-only-what-it-keeps.md)<br>[`--skip-footer` with `--where` dropped real rows](footer-takes-real-rows.md) | Mended | |
| D2 | [The manual's FIX and Debezium recipes lost trades](recipes-lose-trades.md) | Mended | |
| D3 | [Different ids became one key](different-ids-become-one-key.md)<br>[Damage in a FIX log went unnoticed](fix-damage-goes-unnoticed.md) | Mended | |
| D4 | [`where` on a list, a group or a renamed field chose the wrong rows](where-on-lists-groups-and-aliases.md) | Mended | |
| D5 | [The values of a renamed or late field vanished](renamed-or-late-field-vanishes.md) | Mended | |
| D6 | [A decimal in Base64 was stored as its digits](base64-decimal-stored-as-digits.md)<br>[`adbc_ingest` stored 1.25 as 125](adbc-ingest-changes-decimals.md) | Mended | Base64 with the bytes of an ordinary number is [a limit](../../docs/guide/fields.md#numbers-in-quotes). |
| D7 | [RETRY REJECTED went by the rows of an earlier subscription](kafka-retry-mixes-subscriptions.md)<br>[A rejected message or a loss got no row](kafka-rejected-row-hidden.md)<br>[A lost tail went unnoticed before a subscription had read a message](kafka-start-misses-lost-tail.md)<br>[A commit from outside skipped messages](kafka-commit-from-outside.md) | Mended | |
| D8 | [A subscription started at an open transaction, before its start](kafka-start-at-open-transaction.md)<br>[`start_time` did not hold for a topic that was filled later](kafka-start-time-forgotten.md) | Mended | |
| D9 | [Protobuf was read otherwise than its own tools read it](protobuf-read-otherwise-than-protoc.md)<br>[A cut Avro file loaded, and old dates moved](cut-avro-file-loads.md)<br>[A Parquet field with two uses got one spelling](parquet-field-with-two-uses.md) | Mended | |
| D10 | [A closing balance was stored as a trade](balance-stored-as-a-trade.md) | Mended | A balance under a key like the rows' is a stated limit |
| D11 | [A closed period in `NAME_rejected` stopped its subscription](kafka-closed-rejected-table.md)<br>[An ordinary row without an amount was taken for a trailer](sparse-row-taken-for-a-trailer.md) | Mended in part | A closed period stops a subscription until the upgrade is finalized. Tried and failed. |
| E1 | [A dropped role's connections went on, and without secrets gained every right](dropped-role-goes-on.md) | Mended | |
| E2 | [A role without rights found other members' tables, columns and roles](listings-name-hidden-tables.md) | Mended | |
| E3 | [After a closing, every look-up at an earlier watermark was refused](closing-refuses-past-look-ups.md)<br>[A materialized view made answerable reads of the past fail](view-refuses-answerable-past.md)<br>[A long export of a table with a retention was refused every time](long-export-under-retention.md) | Mended | |
| E4 | [`restore --table` failed for hours on a period that was closed east of UTC](table-restore-refuses-closed-period.md)<br>[After a whole restore, the stubs of spent keys stayed on disk](restored-spent-keys-stay.md)<br>[After an upgrade, a view with `*` of a `sys` table failed with `XX000`](upgraded-view-of-sys-table-fails.md)<br>[The manual said that a routine backup ends the way back from an upgrade](backup-ends-the-way-back.md) | Mended | |
| E5 | [`pg_dump` failed on a versioned table, and a table with options did not restore](dump-fails-on-table-options.md)<br>[An array parameter was described as text](array-parameter-described-as-text.md)<br>[A second join on a wide numeric with NULLs failed with XX000](second-join-fails-on-wide-numeric.md)<br>[One long value in a repeating column made a small join take 20 s](one-long-text-stalls-join.md)<br>[A large join on two equalities with OR compared all pairs](or-join-compares-all-pairs.md) | Mended | |
| E6 | [A lone join waited 10 s, and then failed for lack of memory](shuffle-waits-for-own-small-sides.md)<br>[A running maximum of text was refused if one value was long](running-maximum-of-long-text-refused.md)<br>[A frame's offset from an outer query was called invalid](outer-frame-offset-called-invalid.md)<br>[The smallest floats had one digit more than in PostgreSQL](smallest-floats-have-extra-digit.md)<br>[Readers of unreachable keys were refused one after another](unreachable-keys-refused-in-turn.md)<br>[A large statement of narrow rows failed half way on an idle small node](narrow-rows-overrun-the-writer.md)<br>[A node with a dead disk kept its share of the copies](dead-disk-keeps-its-copies.md)<br>[No alarm said that a volume was gone on every holder](lost-volume-raises-no-alarm.md)<br>[`count(_seq > n)` was refused below the floor](counted-comparison-is-refused.md)<br>[A timestamp could not be compared with a date beyond all timestamps](far-date-refused.md) | Mended | |
| E6 | [A view of `latest` that is behind is slower than its query](view-far-behind.md) | Mended | |
| E6 | [A restart waited for a node or an address that had left](restart-waits-for-the-departed.md) | Mended in part | A former `--join` address. Tried and failed. |
| E6 | [A healthy majority may not serve](majority-does-not-serve.md)<br>[Peers that stop reading use up a small node's direct memory](stalled-peers-fill-direct-memory.md) | Tried and failed | The attempts are from before 0.6.0. |
| E6 | [A row that balances those above it is refused as a subtotal](balancing-row-taken-for-a-subtotal.md) | Mended | |
| E6 | [Rows of 8 MB filled the heap of a small node](huge-rows-fill-heap.md)<br>[CASE did not guard a derived table or a view inside a subquery](case-and-derived-tables.md)<br>[A lazy regular expression tried every end](lazy-regex-slow.md)<br>[A group that repeats thousands of times in one match is refused](regex-rounds-fill-the-stack.md)<br>[Catalog queries with arrays that 0.4.0 answered were refused](catalog-arrays-refused.md) | Not reached | The rests that 0.6.0 listed |
| E6 | [The ledger kept every dropped name for ever](freed-names-pile-up.md) | Mended | |
| E7 | [What became of the manual's caveats](../caveats.md)<br>[Heavy queries were refused with `53000`, where they should wait](heavy-queries-refused.md)<br>[Loads that overlapped kept a closing, rename or drop waiting for ever](overlapping-loads-starve-a-closing.md) | Mended | |
| E7 | [Spent keys beside a far date stay on disk for ever](times-and-far-stubs-stay.md) | Mended in part | The far date's own stub |
| F1 | [Tests that were unsteady, eased, or failed for any reason](unsteady-and-eased-tests.md) | Mended in part | The races were found by reading. None is proved to be the one that struck. |
| F2 | [Tests that were unsteady, eased, or failed for any reason](unsteady-and-eased-tests.md) | Mended | |
| F3 | [Tests that were unsteady, eased, or failed for any reason](unsteady-and-eased-tests.md) | Mended in part | The lagging view is held back by a row, and not by a flood. |
| F4 | [The promise check excused errors with no fault, and never struck a zone](promise-check-excuses-errors.md) | Mended | |
| New | [Every call through an asyncpg pool failed after it had committed](asyncpg-pool-fails.md) | Mended | |
| New | [A follower whose position was a spent key's row got no rows and no error](follower-position-is-a-spent-key.md) | Mended | |
| New | [A nearly full node refused ordinary statements](full-node-refuses-small-statements.md) | Mended | |
| New | [An implied test was taken for a grouping key](implied-test-taken-for-a-key.md) | Mended | |
| New | [A lower bound on the time of day of arrival missed expired rows](cyclic-bound-passes-for-an-upper-one.md) | Mended | |
| New | [A job that was written with `NOT EXISTS` saw rows again, or missed them](not-exists-hides-a-position.md) | Mended | |
| New | [A job's read of the past crossed a swap unchecked](past-follower-after-two-swaps.md) | Mended | |
| New | [An arrival time from a join or a view is not checked](joined-arrival-is-not-checked.md) | Mended | |
| New | [A report on a table's last rows is refused after a swap or a restore](last-rows-report-is-refused.md) | Mended | |
| New | [`where=grade=A+` in a URL kept `A` and left out `A+`](plus-trimmed-from-where.md) | Mended | |
| New | [A node refused key ranges for which an expiry had made room](refusal-outlasts-expiry.md) | Mended | |
| New | [A whole restore overwrote the new cluster's lines of `sys.changes`](restore-overwrites-changes.md) | Mended | |
| New | [A former admin ended another role's connection through a lagging node](revoked-admin-stops-others.md) | Mended | |
| New | [A swap gave keys other winners, and left views behind](swap-changes-answers.md) | Mended | |
| New | [R's row names shifted a file's columns](row-names-shift-columns.md) | Mended | Row names that are words, or have no quotes, are a stated limit |
| New | [A later restore of the same backup numbers lower](same-backup-numbers-lower.md) | Mended in part | A position that the later cluster has reached is a [stated limit](../../docs/operating/tolerance.md#a-job-that-sleeps-through-two-restores). |
| New | [A copy decided alone although its siblings were alive](live-copies-passed-over.md) | Mended in part | Time still excuses a minority of copies. No fix. |
| New | [A topic that was made again is not read while any live broker is unreachable](kafka-remade-topic-waits-for-an-unrelated-broker.md) | Mended in part | No controller and no former leader answers. No fix. |
| New | [After a lost expiry, the watermark stood for all tables](lost-expiry-stalls-all-tables.md) | Mended | It needs an operator to accept the loss. |
| New | [A body without line ends was acknowledged as a header](stripped-body-taken-for-a-header.md) | Mended | |
| New | [`winnow load` stored a German `1.250` between tabs as 1.25](thousands-between-tabs.md) | Mended | A column with a point in every number is a stated limit |
| New | [After the clocks were ahead, rows had no time, and reports left them out](times-unknown-after-clocks-were-ahead.md) | Mended | `as_of` and `retention` wait until the clocks have caught up. |
| New | [A whole restore showed forgotten keys again at the backup's watermark](restore-revives-forgotten-keys.md) | Mended in part | The read is refused, where the old cluster answered. Not tried. |
| New | [Parquet's and Avro's times of day became different texts](parquet-time-of-day-spelling.md) | Mended | |
| New | [A standby whose view was replaced refuses a whole restore](standby-with-a-replaced-view.md) | Mended | |
| New | [A filter on arrival turned off the check of an expired position](arrival-filter-excuses-a-position.md) | Mended | |
| New | [`verify` called a sound table wrong if it was renamed during the audit](audit-loses-a-renamed-table.md) | Mended | |
| New | [`verify` could call a table wrong that was dropped during the audit](audit-of-a-dropped-table.md) | Mended | |
| New | [Full disks stopped the backup that expiry waited for](backup-needs-room-to-spill.md) | Mended | |
| New | [A backup during a table's restore saved expired keys as rows](backup-saves-keys-as-rows.md) | Mended | |
| New | [Bad memory made a copy of a key shard forget keys](bad-memory-hides-a-key.md) | Mended | |
| New | [A block listed a floor that it did not read by](block-lists-a-later-floor.md) | Mended | |
| New | [A write that met its table's replacement was told not to send its rows again](changed-table-refuses-for-good.md) | Mended | |
| New | [An unused default with a clock turns the check of a position off](clock-default-hides-a-position.md) | Mended | |
| New | [A COMMIT waited for minutes after the majority was lost](commit-waits-without-a-majority.md) | Mended | |
| New | [CONFIRM TIME did nothing after a change of leader during a restore](confirm-time-after-a-failover-in-a-restore.md) | Mended | |
| New | [CONFIRM TIME expired fresh rows, if slow clocks were put right during a change of leader](confirm-time-expires-fresh-rows.md) | Mended | |
| New | [A fault test failed while it copied a paused node's folder](copy-of-a-paused-node-fails.md) | Mended | |
| New | [A voter that crashed soon after a join did not know the new member](crashed-voter-forgets-new-members.md) | Mended | |
| New | [A sole voter's current folder is refused as out of date](current-folder-locked-out.md) | Mended | |
| New | [HTTP stored a line of totals that `winnow load` refuses](http-stores-a-total.md) | Mended | |
| New | [One trade counted twice, since `winnow load` ignored the role's time zone](load-ignores-the-roles-zone.md) | Mended | |
| New | [A pipe that was cut inside its last number stored the shortened amount](cut-pipe-stores-a-short-amount.md) | Mended | |
| New | [A `timestamp` that the clocks show twice went into a `timestamptz` key](doubled-local-time-merges-keys.md) | Mended | |
| New | [An acknowledged row was lost with one restored and one lost voter of five](early-answer-proves-a-floor.md) | Mended | |
| New | [A position that was an expired row of another table gave no rows](expired-marker-gives-no-rows.md) | Mended | |
| New | [The promise check left a disk slow after `failed_sync`](failed-sync-leaves-a-slow-disk.md) | Mended | |
| New | [A job counted rows twice if the copy was renamed only after the drop](follower-misses-a-later-rename.md) | Mended | |
| New | [A read of forgotten keys said that nodes were down](forgotten-keys-look-like-missing-nodes.md) | Mended | |
| New | [A leader vouched for a floor after its answer was forgotten](forgotten-leader-still-vouches.md) | Mended | |
| New | [A member's view was refused for good after a restore](granted-view-refused-after-a-restore.md) | Mended | |
| New | [A split of which only half fitted was copied again and again](half-a-split-is-copied-for-ever.md) | Mended | |
| New | [A subscription stands still while its one consumer is half cut off](half-cut-consumer.md) | Mended | |
| New | [Every read of a materialized view waited for a keeper that was half cut off](half-cut-keeper.md) | Mended | |
| New | [A half-restored cluster called another backup restored](half-restore-taken-for-an-ancestors.md) | Mended | |
| New | [Over HTTP, `header=true` put values into other columns than the header named](http-header-goes-by-position.md) | Mended | |
| New | [HTTP stored a joined file's header if it was written otherwise](http-stores-a-header-written-otherwise.md) | Mended | |
| New | [HTTP stored a joined file's header as a row, and its rows crosswise](http-stores-a-second-header.md) | Mended | |
| New | [An idle leader with a dead disk kept a restarted follower from serving](idle-leader-with-a-dead-disk.md) | Mended | |
| New | [`IN` matched zeros if no listed value fitted the column](in-list-matches-zero.md) | Mended | |
| New | [A join on a text key and an OR lost nearly all its matches](join-on-text-and-or-loses-matches.md) | Mended | |
| New | [After an upgrade from 0.3.0, messages that Kafka had deleted unread got no row](kafka-gap-had-no-row-after-upgrade-from-0.3.0.md) | Mended | |
| New | [A bad message beside a million rows stopped a subscription](kafka-million-rows-block.md) | Mended | |
| New | [0.6.0 retried a rejected message under a wrong time or offset](kafka-old-node-retries-moved-row.md) | Mended | |
| New | [A rejected message loses its row when an earlier subscription's rows expire](kafka-rejected-row-expires-with-that-of-an-earlier-subscription.md) | Mended | |
| New | [RETRY REJECTED passed over a subscription's own messages](kafka-retry-skips-own-message-after-rewind.md) | Mended | |
| New | [One stale broker made a subscription read from before its start](kafka-stale-broker-rewinds.md) | Mended | |
| New | [A subscription with `start_time` skipped messages after retention](kafka-start-time-skipped-messages-after-retention.md) | Mended | |
| New | [A message that a retry had taken was retried again](kafka-taken-message-retried-after-closing.md) | Mended | |
| New | [A placeholder, an infinity or a ciphertext was stored as a value](stand-ins-stored-as-values.md) | Mended | |
| New | [`KafkaTest` failed on a state that it had just seen](kafka-test-asks-twice.md) | Mended | |
| New | [Key ranges moved back to a node that still lagged](key-ranges-return-to-lagging-node.md) | Mended | |
| New | [`keys.*` had several answers at one watermark, and could not be exported there](keys-refused-on-an-idle-cluster.md) | Mended | |
| New | [One join through a large node ended the smaller ones](large-node-overwhelms-small-holders.md) | Mended | |
| New | [A range's last copy stayed paused, and the watermark stood](last-key-copy-stays-paused.md) | Mended | |
| New | [An interrupted whole restore could not end after another backup](later-backup-strands-a-restore.md) | Mended | |
| New | [A new node reset a test's first connection](later-build-resets-a-connection.md) | Mended | |
| New | [A later restore numbered below an earlier one](later-restore-numbers-lower.md) | Mended | |
| New | [`winnow load` read backslashes in the text of a `bytea` as escapes](load-unescapes-bytea-text.md) | Mended | |
| New | [A local restart stopped a new zone's nodes unchecked](local-restart-skips-its-check.md) | Mended | |
| New | [One nearly full node failed every backup](nearly-full-node-fails-backups.md) | Mended | |
| New | [A sole voter's old folder served beside its copy, if it had run on after the copying](old-folder-with-the-longer-history.md) | Mended | |
| New | [An empty node of 0.6.0 became a member of a finalized cluster](old-node-joins-after-finalizing.md) | Mended | |
| New | [An old password still logged in through a cut-off node](old-password-through-a-cut-node.md) | Mended | |
| New | [No alarm told of live rows of which only stubs were left](only-stubs-left-raise-no-alarm.md) | Mended | |
| New | [A prepared INSERT kept the types of a replaced table, and merged two trades](parameters-typed-by-replaced-table.md) | Mended | |
| New | [After a short pause, the former leader refused every read and write](paused-leader-never-serves-again.md) | Mended | |
| New | [A short pause freed the rows that a running read kept](paused-reader-loses-expired-rows.md) | Mended | |
| New | [Without a majority, pipelined statements were refused 4 s apart](pipelined-refusals-add-up.md) | Mended | |
| New | [Without a majority, pipelined HTTP requests were refused 4 s apart](pipelined-http-refusals-add-up.md) | Mended | |
| New | [After a leader's freeze, a new batch was refused without a wait](refused-without-a-wait.md) | Mended | |
| New | [A look-up of a huge key through a large node could end a small one](look-up-of-a-huge-key.md) | Mended | |
| New | [The check of positions told a role of rows that its view hides](position-check-reads-hidden-rows.md) | Mended | |
| New | [Without a majority, queued writes were refused a few at a time](queued-writes-refused-late.md) | Mended | |
| New | [A replaced view made valid reads fail](replaced-view-refuses-valid-reads.md) | Mended | |
| New | [A full node restarted with a smaller reserve, and took rows again](reserve-shrinks-at-a-restart.md) | Mended | |
| New | [A whole restore never ended while a disk was full](restore-waits-for-a-full-node.md) | Mended | |
| New | [A whole restore wrote logs that a small disk could not expire](restored-logs-too-large.md) | Mended | |
| New | [Restoring a materialized view over expired rows flooded the log](restored-view-floods-the-log.md) | Mended | |
| New | [A restored view inherited the grants of its namesake](restored-view-inherits-grant.md) | Mended | |
| New | [A resumed `verify` of all tables left out those that were made since](resumed-audit-omits-new-tables.md) | Mended | |
| New | [Retention stood still after a return to 0.6.0 and a second upgrade](retention-late-after-going-back.md) | Mended | |
| New | [Restored rows outlived their retention](retention-stops-after-a-restore.md) | Mended | |
| New | [After the upgrade, retention expired nothing for one whole period](retention-stops-after-the-upgrade.md) | Mended | |
| New | [A node offered room for a split that it had just refused](rewrite-overwrites-a-refusal.md) | Mended | |
| New | [A subtotal of ROLLUP passed for a detail row](rollup-of-in-subquery-counts-twice.md) | Mended | |
| New | [An arrival time that is rounded to milliseconds is not taken for a position](rounded-arrival-is-no-position.md) | Mended | |
| New | [`count(DISTINCT (a, b))` told equal arrays apart](rows-with-equal-arrays-counted-apart.md) | Mended | |
| New | [The wait for a second verdict stopped clusters with a healthy majority](second-copy-holds-the-watermark.md) | Mended | |
| New | [Shards waited for keys that no holder would send](shards-wait-for-withheld-keys.md) | Mended | |
| New | [`WorkerTest` let real threads into the simulator](shuffle-test-raced-the-simulator.md) | Mended | |
| New | [A read of the latest rows takes half a minute to be refused](latest-read-slow-to-refuse.md) | Not reached | |
| New | [A disk whose reads are slow sets the pace of scans](slow-reads-hold-a-scan.md) | Not reached | |
| New | [Small spills filled a disk that had no room for them](small-spills-pass-the-limit.md) | Mended | |
| New | [A look-up of live rows was refused as if they had expired](look-up-refused-as-expired.md) | Mended | |
| New | [A look-up of many keys with one long part was refused for memory](composite-keys-multiply.md) | Mended | |
| New | [A test stopped a voter before the restored one counted again](restored-voter-test-stopped-too-early.md) | Mended | |
| New | [A node that lagged gave no rows and no error for a spent position](lagging-node-misses-a-spent-position.md) | Mended | |
| New | [Spools could fill a disk](spools-eat-the-reserve.md) | Mended | |
| New | [A stop was allowed while the other two sites could not reach each other](stop-allowed-across-a-cut-link.md) | Mended | |
| New | [A stop was allowed that ended the writes of a node beyond a cut](stop-forgets-a-node-beyond-a-cut.md) | Mended | |
| New | [Stubs counted as copies of rows whose expiry was lost](stub-counts-as-a-copy.md) | Mended | |
| New | [HTTP and Kafka stored `250.000` between semicolons as 250](thousands-between-semicolons.md) | Mended | |
| New | [A time with two readings was stored in the unlikely one](time-with-two-readings.md) | Mended | |
| New | [With secrets, libpq waited for ever for answers of certain lengths](tls-answer-never-arrives.md) | Mended | |
| New | [A test of small statements passed only by its seed](trickle-test-passed-by-its-seed.md) | Mended | |
| New | [A role's report was refused for an upper bound on `arrival_time`](upper-bound-taken-for-a-start.md) | Mended | |
| New | [`where` in a URL dropped the rows that it named](url-bytes-read-as-latin-1.md) | Mended | |
| New | [A test of materialized views counted a draft as a kept file](view-test-counted-a-draft.md) | Mended | |
| New | [Materialized views kept the groups of 0.6.0 after the upgrade](views-keep-groups-of-0.6.0.md) | Mended | |
| New | [A standby that had waited dropped the backup's times](waiting-standby-drops-restored-times.md) | Mended | |
| New | [Parallel loads of wide rows waited for each other's memory](wide-copies-wait-for-each-other.md) | Mended | |
| New | [Parallel restores of wide rows ended a small node](parallel-restores-fill-the-heap.md) | Mended | |
| New | [On a nearly full node, stalled INSERTs held up other feeds](stalled-inserts-hold-up-a-full-node.md) | Mended | |
| New | [A backup to a URL went to a local folder, and let rows expire](backup-to-a-url.md) | Mended | |
| New | [An old Parquet page was read as all NULL](parquet-page-read-as-nulls.md) | Mended | Such a page is refused. |
| B5 | [A record of a superseded row was served after a bit of it had flipped](spoiled-supersession-is-served.md) | Mended | |
| New | [A move back to an earlier store put cold rows out of reach](move-back-strands-cold-rows.md) | Mended | |
| New | [An upgrade rejected old entries, and deleted their logs](released-fields-waited-for-a-level.md) | Mended | No release had it. |
| New | [A following job fell far behind on overloaded cores](late-rows-on-four-cores.md) | In part | The lag is mended. R1 is still slower there than in 0.7.0. |
| New | [A dropped column's values came back in Iceberg, under another name](lake-field-id-given-again.md) | Mended | No release had it. |
| New | [After a restore, an Iceberg table got keys twice](lake-duplicates-after-restore.md) | Mended | No release had it. |
| New | [A backup to `user@host:dir` went to a local folder, and let rows expire](backup-to-a-remote-path.md) | Mended | |
| New | [Base64 was stored as digits after a restart, and one bad message had good ones rejected](base64-needs-proof-of-digits.md) | Mended | |
| New | [One broken download made the cluster forget a damaged object, and unsaved rows then expired](broken-download-clears-a-loss.md) | Mended | |
| New | [`restore --check` counted a dropped table's bare keys as rows](check-counts-bare-keys.md) | Mended | |
| New | [Reports over cold rows ended a small node](cold-reads-fill-the-heap.md) | Mended | |
| New | [A sole voter's folder from 0.7.0 and its copy both served](copy-of-an-upgraded-folder.md) | Mended | After reboots, only `mark-moved` joins the two. |
| New | [A file that was cut inside its last key loaded, and its trade then counted twice](cut-key-counts-twice.md) | Mended | |
| New | [A map with `$deleted` and `payload.after.id` was accepted, and then refused every row](deleted-with-payload.md) | Mended | |
| New | [A dropped column took another's field, and had messages rejected for its values](dropped-column-in-messages.md) | Mended | |
| New | [A job that dropped its staging tables stopped all checkpoints](dropped-tables-stop-checkpoints.md) | Mended | |
| New | [An image from before the cluster grew elected itself, and stopped the cluster](early-image-stops-the-cluster.md) | Mended | Unless it is cut off, and has no `--join`. |
| New | [An expiry of no rows refused reports for good](empty-expiry-refuses-reports.md) | Mended | |
| New | [After a newcomer had failed to start, a sole voter did not come back from a restart](failed-join-blocks-a-restart.md) | Mended | A stop within a second of the newcomer's death still waits. |
| New | [A newcomer that failed to start made one lost node pass for an outage](failed-join-delays-repair.md) | Mended | |
| New | [Ordinary feeds ended a small node](feeds-fill-the-heap.md) | Mended | |
| New | [A field inside a null got its column's default](field-inside-null-gets-default.md) | Mended | |
| New | [`FINALIZE` during a restore took old rows for new](finalize-during-a-restore.md) | Mended | |
| New | [The start of a flood was taken for faults, which added to it](flood-is-taken-for-faults.md) | Mended | |
| New | [Jobs on `excluded.*` and `keys.*`, and jobs that count from the first row, were not checked](followers-exempt-from-the-check.md) | Mended | |
| New | [HTTP refused ordinary batches as totals](http-refuses-ordinary-batches.md) | Mended | |
| New | [After one row on which a view fails, `count(*)` of its table hung](keeper-race-never-ends.md) | Mended | |
| New | [Reports that had timed out went on running on all keepers](keepers-outlive-statements.md) | Mended | |
| New | [Reports that timed out started learning, which no limit stopped](learning-escapes-timeout.md) | Mended | Three that run at once and then time out still teach. |
| New | [A default that had been accepted made `restore --table` fail](long-default-blocks-a-restore.md) | Mended | |
| New | [After `mark-moved`, neither folder started](mark-stops-its-own-copy.md) | Mended | |
| New | [A move ended on a prefix that had none of the cold rows](move-trusts-failed-tries.md) | Mended | |
| New | [New keys during a move left cold rows out of reach](new-keys-during-a-move.md) | Mended | |
| New | [`load --key` ignored the options for reading](new-table-ignores-options.md) | Mended | |
| New | [A barred role got a lasting connection through a cut-off node](nologin-through-a-cut-off-node.md) | Mended | |
| New | [An old table that answered at a backup's watermark was refused there after its restore](old-table-at-a-backups-watermark.md) | Mended | |
| New | [A damaged Parquet file loaded with other amounts](parquet-damage-loads.md) | Mended | |
| New | [A pipelining feed escaped an acknowledged `SET DEFAULT` or `DROP COLUMN`](pipeline-escapes-a-column-change.md) | Mended | |
| New | [Projections told a role of the rows that its view hides](projections-tell-of-hidden-rows.md) | Mended | |
| New | [Messages were rejected for a registry's rule that touches nothing, or a schema that need not be read](registry-rule-touches-nothing.md) | Mended | |
| New | [A whole restore locked its own role out](restore-locks-itself-out.md) | Mended | |
| New | [A restored view was taken for a learnt projection](restored-view-taken-for-learnt.md) | Mended | |
| New | [A voter that was resumed from saved memory took itself for current](resumed-voter-takes-itself-for-current.md) | In part | Short gaps go unnoticed. |
| New | [A second header was stored, and the rows below it got swapped columns](second-header-spelled-otherwise.md) | Mended | |
| New | [Sinks lost rows at a swap, and repeated a table once Kafka had forgotten their position](sinks-lose-rows-at-a-swap.md) | Mended | |
| New | [With slow disk reads, a closing ended every node that took small statements](slow-reads-end-a-writer.md) | Mended | |
| New | [A slow store was taken for a silent one](slow-store-taken-for-silent.md) | Mended | |
| New | [Spoiled maxima let resends win on a lone node](spoiled-maxima-on-a-lone-node.md) | Mended | |
| New | [A statement ran twice if a column was added meanwhile](statement-runs-twice.md) | Mended | |
| New | [Clients that read slowly but steadily were dropped](steady-readers-are-dropped.md) | Mended | |
| New | [Once readers were counted, steady streams held up other feeds](steady-streams-hold-up-others.md) | Mended | |
| New | [Subtotals were stored as trades](subtotals-are-stored.md) | Mended | |
| New | [A catch-up after `DROP COLUMN` shifted amounts, and a swap lost defaults](swap-after-changed-columns.md) | Mended | |
| New | [A swap dropped the options that give a table's rows their meaning](swap-drops-options.md) | Mended | |
| New | [Tests that failed by chance](tests-that-failed-by-chance.md) | Mended | |
| New | [`13.700` was stored as 13.70 in a column of two decimals](thousands-for-two-decimals.md) | Mended | |
| New | [A read of a view waited for memory that it held itself](view-read-waits-for-itself.md) | Mended | |
| New | [A view made some reports slower than their scans](view-slows-reports.md) | Mended | The first readers of a slow step still wait up to 10 s. |
| New | [A view was unused in other time zones, and never made in a new cluster](view-unused-in-other-zones.md) | Mended | |
| New | [Minutes of low disk ended a node's views for good](views-dead-after-low-disk.md) | Mended | |
| New | [Materialized views took a node past 4,096 open files](views-exhaust-files.md) | Mended | |
| New | [Two dozen views that caught up at once filled a small heap](views-fill-small-heap.md) | Mended | |
| New | [Scans that waited for wide cold rows ended a small node](waiting-cold-reads-fill-the-heap.md) | Mended | |
| New | [`--where` switched off two checks](where-hides-doubts.md) | Mended | |
| New | [An Iceberg sink of wide rows ended one node after another, and one of huge rows stalled](wide-lake-sink-ends-nodes.md) | Mended | |
| New | [One wide report over a view ended up to all nodes](wide-report-ends-keepers.md) | Mended | |
| New | [An open transaction's values moved into other columns](block-shifts-values-after-a-drop.md) | Mended | |
| New | [Three ways in which rows could expire that the bucket did not have](bucket-losses-are-forgotten.md) | Mended | |
| New | [Merges filled a keeper's memory while readers held their parts](merges-filled-a-keeper.md) | Mended | |
| New | [Reports waited for a paused relay](reports-wait-for-a-paused-relay.md) | Mended | |
| New | [`RETURNING` failed after its rows were stored, if the table had just been renamed](returning-fails-after-a-rename.md) | Mended | |
| New | [A distance from the first row passed the check of positions](shifted-first-row-passes-as-the-end.md) | Mended | |
| New | [A simulated leader could be cut off from its own commit](simulated-leader-misses-its-commit.md) | Mended | |
| New | [A sink went on from a position that no longer stood for its rows](sink-trusts-its-targets-position.md) | Mended | |
| New | [A sink's successor took new rows for copies, and copies for new rows](sinks-miscount-copied-rows.md) | Mended | |
| New | [Some slices were made by their keepers alone](slices-without-builders.md) | Mended | |
| New | [Widening a column changed a view's answer](widening-changes-a-view.md) | Mended | |
| New | [The promise checker laid a power loss's stall to the fault before it](stall-is-laid-to-the-fault-before.md) | Mended | |
| New | [A broker that came back with TLS ended every node](broker-turns-to-tls.md) | Mended | |
| New | [Heavy feeds waited for seconds after their zone's loss was known](calls-wait-for-a-silent-zone.md) | Mended | |
| New | [Feeds stayed behind after a standstill](feeds-never-catch-up.md) | Mended | |
| New | [The watermark stood while a destroyed zone came back empty](keys-sent-to-a-retired-corner.md) | Mended | |
| New | [Keepers that were late each asked all holders, which made the others late too](late-keepers-asked-all-holders.md) | Mended | |
| New | [Three more ways in which a swap lost rows](links-of-copies-claim-too-much.md) | Mended | |
| New | [Rows of 8 MB beside readers ended a small node](long-rows-end-a-crowded-node.md) | Mended | |
| New | [Hundreds of views on a small node kept failing, and raised no alarm](many-views-fail-together.md) | Mended | |
| New | [`load`, `export` and `restore --table` failed on nodes of c6ed313f](new-commands-fail-on-old-nodes.md) | Mended | |
| New | [One failed request ended a checkpoint's try](one-failed-request-ends-a-try.md) | Mended | |
| New | [A copy from before another swap took the name, without the rows that had come since](overtaken-copy-swaps-in.md) | Mended in part | One form, in the known issues |
| New | [One bad row failed the readers of a view's other groups](pattern-meets-a-failing-group.md) | Mended | |
| New | [A voter that was only paused waited as after a reboot](paused-voter-waits-as-after-a-reboot.md) | Mended | |
| New | [On starved cores, an election outlasts a read](starved-election-outlasts-a-read.md) | Explained | Nothing was changed. |
| New | [Subqueries of an `INSERT` passed the checks of copies and of positions](subqueries-pass-the-checks-of-writes.md) | Mended | |
| New | [A subscription skipped the messages that its cluster had lost](subscription-skips-after-going-back.md) | Mended | |
| New | [A sink's successor skipped an amendment, and wrote old keys twice](successor-skips-a-second-copy.md) | Mended in part | One form, in the known issues |
| New | [`backup --take-over` let rows expire that the new folder lacked](take-over-keeps-the-old-mark.md) | Mended | |
| New | [The record of times grew with the rate of rounds](times-grow-with-rounds.md) | Mended | |
| New | [A read of the past waited for a keeper that had just started](wait-for-a-cold-keeper.md) | Mended | |
| New | [An aggregate of each of 1,200 columns took a minute](wide-aggregates-are-slow.md) | Mended | |
| New | [Three sorted reads of a wide table ended all nodes](wide-sorts-end-nodes.md) | Mended | |
| New | [Views over texts of megabytes stayed unmade, and held up small reports](wide-views-stay-unmade.md) | Mended | |
| New | [Many idle subscriptions filled a small node's heap](tls-subscriptions-fill-the-heap.md) | Mended | |
| New | [A sender that trickled within a long row kept other long rows out](trickling-sender-keeps-its-turn.md) | Mended in part | A sender at just over 32 kB/s |
| New | [A leader whose disk filled could end](full-disk-ends-a-leader.md) | Mended | |
| New | [A grouping that was short of memory waited 10 s and was refused](scans-wait-for-each-others-dictionaries.md) | Mended | |

Seen once and unexplained: [a slow survey after a power loss](slow-survey-after-power-loss.md).
