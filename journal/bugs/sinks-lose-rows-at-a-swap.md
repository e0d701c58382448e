# Sinks lost rows at a swap, and repeated a table once Kafka had forgotten their position

**Found by** a tester (a model), with a real broker, MinIO and pyiceberg. No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| After a swap, an Iceberg table had 110 of 160 winners. Its new sink refused the swap's watermark as a start, and asked for a later one. | The old sink's last commit ended at the watermark of that moment, up to a minute into the new table's rows. | It ends at the number at which its table lost the name, and says so. The advice `start latest` is gone. |
| A swap that drops the old table lost the rows that the sink had not written. | Only expiry looked at sinks. | The ledger refuses `DROP TABLE` while a sink has rows of it left. |
| A sink that was made again after a week's pause wrote all rows again. | No position was taken for a new target. | A topic that has had messages, and has no position, needs a `start`. |
| A sink with a wrong password was dropped and made again, as the manual says, and the rows that it had held back expired in between. | The hold went with the sink. | `DROP SINK` is refused while it holds, until the `retention` is reset. |

Keeping each dropped sink's position in the ledger would spare a first sink into a used topic that option. But it would grow for ever, and not help a restored cluster.

**Open.** A tester of the fix showed that the new start is right only if the copy was filled before the swap and fed after it. Rows that are copied later come twice, and rows that were fed earlier never.
One number cannot part the two kinds, and nothing records which of a table's rows were copied: the link has only the source's watermark, and goes at the swap. A fix has to keep the spans of `_seq` that each copying statement got, and have a successor's sink leave those out.
Until then, copying after the swap is refused while either sink exists. `SinkTest.aSinkOfACopy…` shows that, and the skipped row.

**Tests.** `SinkTest.afterASwap…`, `oneThatIsMadeAgain…` and `aTopicThatHasHadRows…`.
