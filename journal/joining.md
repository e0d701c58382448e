# A newcomer counts only once it works

F followed the number of active members, and a node was active from the entry that gave it its id. That entry comes first in a node's start, since all else needs the ledger.
Four nodes whose SQL port was taken joined a cluster of three and exited. F went from 1 to 3, so each row needed four disks of the three that ran. Every write was refused,
with no alarm and with `/ready` at 200. With no fault at all, growing from 3 nodes to 9 stalled writes for 5.6 s, while F was 4 and the newcomers were still starting.

| Option | For | Against |
|---|---|---|
| Bind the ports before joining | No new state | It mends one cause. A full disk, a small heap or a kill would still raise F, and growth would still stall. |
| F follows the members that are up | No new state | An absence would lower F, and rows would be acknowledged on fewer disks just when disks are failing. |
| Store F, and have the leader raise it | F is explicit | The leader would need the same report from the newcomer, and the node would still be chosen for copies and votes. |
| **A phase before `active`** | Every planner already leaves out members that are not active, for the sake of drains | One more entry for each join |

The node proposes `Activate` itself, after its doors are open and a probe file has been synced. Only that entry makes a joining member active, and it does nothing to
one that is draining by then. No timer decides anything: a node that never activates stays listed, with an alarm, until it works or is retired.

**A replacement is active at once,** if the member that it retires was. Otherwise F would fall between the two entries. It so may get its predecessor's vote before it serves, but only once its disk has taken the whole log.
If it then fails, the cluster is as it was with the predecessor down, and the vote moves on by the rule for absent voters.

`WriteCapacity` says from the ledger and the node's own links why rows would be refused. The alarm, `/ready` and the check of who may stop all use it. A cluster with full disks
still answers reads, so a balancer for readers has `/ready/reads`.

That was tried among three and four real nodes, with a voter replaced on a read-only disk, and on disks of 32 kB, 64 kB and 1 MB. The first never joined, and the others got no vote. Among four, a healthy node did.
F stayed 1, no write took over 0.2 s, and each cluster settled once the disk had room.

## With other features

| | |
|---|---|
| Amendments, expiry, closing, swaps, changed columns, the past, rights, backups | None reads a member's phase. A restore takes no members from its backup. |
| A full disk | The node stays joining and takes no copies. It serves clients as a draining node does. |
| A wrong clock | No time is read. |
| Half upgraded | Below level 3 a join is active at once, as before. The alarm and `/ready` work at any level. |
| The simulator | Its added nodes start as joining, and are faulted like any other. |

Before the release, on 504826cf, four nodes that could not bind their ports joined three healthy ones. None of 72 writes in the next 76 s failed, F stayed 1, and an alarm named the four.
