# Two builds that both called themselves level 3

Commit c6ed313f went out as 0.8.0-SNAPSHOT, at level 3. The work after it kept that level, and changed messages as if none of level 3 had been released. Side by side, each would have taken the other for its equal.

## What differed

The two schemas were compared by simple names, and so was the code of the ledger, the links, Raft, rounds, projections and backups, without its comments and renamings.

| Kind | What | Beside the snapshot, it would have |
|---|---|---|
| New entries and fields | Indexes, changed columns, defaults, storage, cold rows, sinks, barred roles, forgotten times and names, the mark of a busy leader | Stopped the snapshot's nodes, some of them unasked |
| An entry with another effect | A commit that brings the names to a multiple of 1,024 forgets old ones | Left the nodes with different states |
| Messages that reused numbers | `Preview.Offer` had its keys in place of its report. `GroupMessages.Copy` had another type under number 3, and `Piece` had lost its rows. | Been misread |
| A rule with no message | The lease on the catalog grew from 20 to 200 ms, while the snapshot outwaits only 20 | Let a write escape an acknowledged change |
| The same | Spare voters, and which nodes keep a projection's slices | Made leaders undo each other's choice |
| Files | Pages of times go into several files | Looked like lost times |
| Stored text | A map with `$const` or `$deleted` | Been misread by the snapshot's consumers |

A table's options are text too, so the snapshot would have restored `keep_local` and then failed to list its tables. From level 4 a backup therefore names its level, in a field that earlier releases refuse.

Logs, segments and the key index are as they were. Moved packages change no bytes.

## Options

| Option | Why not, or why |
|---|---|
| A new link version, and a stop of all nodes | It also shuts out a finalized 0.7.0, and a stopped folder still needs to say which of the two wrote it. |
| Level 4 for what is new, and both kinds of preview and copy at level 3 | Two ways of previewing and of copying groups, of which one only runs for an hour. The two also deal slices differently, so readers would often ask the wrong keeper. |
| **Level 4 for what is new, and for previews and projections as a whole** | Both only save time. At level 3 an upgraded node does without them, as it does at level 2, so no new path was needed. |

An upgraded node still answers the snapshot's previews, whose shape has not changed. As the leader it takes the report from an old `Offer`, and drops the keys. As a keeper it has nothing, so the snapshot's readers go to another keeper or to the table.
`CREATE MATERIALIZED VIEW` stays allowed at level 3, since the snapshot has it.

## Cost

Until `FINALIZE`, upgraded nodes compute materialized views from their tables, and small statements take two entries. A node drops its groups when it is upgraded, and they are made anew after `FINALIZE`.
The unreleased builds in between are not provided for: their folders at level 3 may hold what now needs level 4.

## Tests

`SchemaTest` holds the code to the snapshot's schema. The tests in `released` open its folder and backup, which have materialized views and a member that is still joining. `ThirdLevelTest` finalizes that folder.

By hand, three nodes of the real snapshot, with learning on, were rolled forward, back and forward again under writers and readers on each node, and finalized. The same was done from a finalized 0.7.0.
Each view's answer was compared with the raw rows at its watermark, and each release's commands ran against the other's nodes. No answer was wrong and no row lost. The snapshot then refused a finalized folder and left it unchanged.
