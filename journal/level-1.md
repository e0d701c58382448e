# Deleting level 1

Level 1 is that of 0.6.0, and of a 0.7.0 that was never finalized. Live code asked in 22 places whether the cluster still had it, and then did without a safeguard:
the first verdict decided alone, readers were not asked before rows were freed, and a bad Kafka message stopped its subscription. Six calls of the commands had a second way for nodes of 0.6.0.
No test in the build ran them beside 0.6.0 itself.

Two things had to stay true. Stopped folders of every release open whole, and all up to 0.6.0 have a ledger at level 1. And an operator who restarts one node of a running 0.6.0 with this release loses nothing.

## What happens to a ledger at level 1

| Option | Why not, or why |
|---|---|
| Refuse the folder | Every old cluster would have to go through 0.7.0. |
| Finalize before serving | `FINALIZE` needs every member to have announced its release. A cluster with one dead machine would never serve, and so could not retire it. |
| A new entry that raises the ledger to 2 | Level 2 is taken as evidence that 0.7.0 wrote what follows ([old tables](old-tables.md)). A second way to reach it would need its own evidence. |
| **The nodes run as at level 2, and the ledger stays at 1 until `FINALIZE`** | No entry changes its effect. No command of level 2 asks for the ledger's level when it is applied, but for the spans of large loads. Without those the rows count as old, and a cut among them is refused. |

## Meeting an old node

Every frame tells the sender's level, and a node of 0.6.0 stops when it hears of a higher one than its own.

| Option | Why not, or why |
|---|---|
| Tell level 2 from the start | The first upgraded node would stop the whole running cluster. |
| A new link version | It would also shut out a finalized 0.7.0. Two versions side by side need a rule for a node that does not know the level yet. |
| Go by the releases in the ledger | A stopped member and a running one look alike there. |
| **Tell 0 until the level is known** | Old releases ignore a lower level. So a 1 can only come from an old program, and a node that hears it stops before it reads the message. |

A node leaves level 1 once it has read the ledger through a majority, since by then it would have heard an old leader. It saves level 2 in its folder, which 0.6.0 then refuses.
An old node that starts later hears level 2 and stops, or runs at it if it is 0.7.0. So no timeout decides who may run.

My first version let the codec refuse level 2 until then. But a new node of a large cluster rehearses before it has a ledger, and its key index would have been refused.

Two rough edges remain. An empty node that joins a running cluster at level 1 is admitted before it hears the answer, and must then be retired or started with the old release.
And if two nodes of a finalized cluster both lack the file `level`, and one of 0.7.0 answers one of this release before either has heard a third, the latter stops needlessly. It can be started again.

## What was kept

| Code | Why |
|---|---|
| The checks of the ledger's level in `Backlog`, `OldRowsEvidence` and `FinalizeUpgrade` | They decide the effect of entries that are replayed. |
| `deferred = false` in the entries that remove stubs, `Tick`, and the short labels of Kafka's commits | Old logs and brokers hold them. Nothing writes the first or the last any more. |
| The calls of `OldCatalog` in the ledger's commands | A catalog is converted by the first entry that needs it. Converting it at another point would change what old entries do. So this reader is still called by live code. |
| `since 2` in the schema files | They are compared with 0.6.0's schema. |
| The setting `order.backlogWidening`, which has no effect | A stopped 0.6.0 must start with its saved settings. |

The server lost 80 lines net. The review had guessed 500, but most of what names an old release reads its data.

## With other features

Nothing is stored in a new way. A backup of a ledger at level 1 may now hold what level 2 allows, so the commands of 0.6.0 may refuse it. Their `backup` also fails at its last call, and so lets no rows expire.
On a full disk the file `level` may not be saved. 0.6.0 then still refuses the folder at the first field that it does not know, and stops when it hears a peer.

## Tests

`OldPeersTest` answers a real node with a frame of level 1. `OldSubscriptionsTest` now stores its subscriptions as level 1 did, since no node makes such ones. The tests in `released` open every release's folders.

By hand, with real builds of 0.6.0 and an unfinalized 0.7.0 on three nodes: an upgraded node stopped with the message, the other two took writes, and the old release started on its folder again.
After a stop of all, this release served every row, 0.6.0 was refused with and without the file `level`, and `FINALIZE` and `verify` passed.
A finalized 0.7.0 still rolled to this release and back, once with a node that lacked the file `level`. Each release's `backup` worked through the other's nodes.
