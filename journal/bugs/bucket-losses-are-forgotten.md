# Three ways in which rows could expire that the bucket did not have

**Found by** a tester (a model), as leads. The first two repeated on a real node with MinIO. No release had them.

| How it showed | Cause | Fix |
|---|---|---|
| After a loss, another storage was set and then the first again. It counted as sound until the next try found the loss again, which a full disk could have prevented for a damaged object. | The loss was part of one setting. | `BucketLosses` keeps it by the chain of checkpoints, until that has another. |
| A tail was deleted, and its extent then expired and became a stub. Five checkpoints rested on it before the alarm came. In a large bucket that takes hours. | Tails of ended extents were left out, since a segment replaces them. A stub does not. | Each tail that will stay is looked at. |
| With a proposal held back, a checkpoint of the old storage let rows expire after `SET STORAGE`. | That entry named no storage. | It is rejected if a storage has been set, or a loss noted, since its cut. |

**Tests.** `BucketBackupTest.aDownloadThatBreaksOff…`, `noCheckpointRestsOn…` and `aCheckpointLetsNoRowExpire…`.
