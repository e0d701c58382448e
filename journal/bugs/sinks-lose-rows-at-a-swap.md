# Sinks lost rows at a swap, and repeated a table once Kafka had forgotten their position

**Found by** a tester (a model), with a real broker, MinIO and pyiceberg. No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| After a swap, an Iceberg table had 110 of 160 winners. Its new sink refused the swap's watermark as a start, and asked for a later one. | The old sink's last commit ended at the watermark of that moment, up to a minute into the new table's rows. | It ends at the number at which its table lost the name, and says so. The advice `start latest` is gone. |
| A swap that drops the old table lost the rows that the sink had not written. | Only expiry looked at sinks. | The ledger refuses `DROP TABLE` while a sink has rows of it left. |
| A sink that was made again after a week's pause wrote all rows again. | No position was taken for a new target. | A topic that has had messages, and has no position, needs a `start`. |
| A sink with a wrong password was dropped and made again, as the manual says, and the rows that it had held back expired in between. | The hold went with the sink. | `DROP SINK` is refused while it holds, until the `retention` is reset. |

A tester of that fix showed that the new start was right only if the copy was filled before the swap and fed after it. On a real node with MinIO, a row that was fed to the copy earlier never reached the lake,
and one that was copied between dropping one sink and creating the other came twice. A swap by `DROP TABLE` gave no start at all. Nothing recorded which of a table's rows were copies.

**Fix.** The ledger counts them, and the new sink [finds its own start](../sinks.md#after-a-swap), or stops. No message gives a start that has not been checked.

**Cost.** A transaction that copies from a table which has had a sink takes two more ledger entries, for the first 1,000 such transactions between two tables.

**Tests.** `SinkSuccessionTest`, and `SinkTest.afterASwap…`, `aSinkOfACopy…`, `oneThatIsMadeAgain…` and `aTopicThatHasHadRows…`.
