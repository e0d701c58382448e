# A copy of a paused sole voter served beside it

**Found by** the developers (models), as a gap in [the rule for other voters](one-folder-at-two-addresses.md).

**How it showed.** A single node was paused, and a copy of its folder was started at another address. Both served, and a key got a winner on each.

**Cause.** The copy took one second of silence at the old address for the end of that process. Among several voters that only decides which process
ends. For a sole voter it decided safety.

**Fix.** `Predecessor`. A sole voter at a new address neither starts Raft nor tells anybody its address until another node answers at the old one, an operator
gives the process up, or the old address is the machine's own and its port is free.

At first any refused connection counted as the end, so a copy served beside an original whose firewall rejected calls. Now the successor has to bind the old port, which
no firewall can fake. It must be refused there too, since a free port may be forwarded into a container.

**Not chosen.** `give-up` for every move: `winnow cluster up --port` on an existing folder would then need an operator. Trusting a refusal on loopback: a firewall can reject there too.

**Tests.** `SoleVoterCopyTest` and `TwoCopiesTest`.

**Cost.** A cluster of one or two nodes whose first node moves to another machine needs `winnow give-up` once. One that
advertises an address that changes at each start needs it each time.

## The old folder is started again

If the original has ended, the copy rightly serves. If the original was then started again, both did.

0.7.0 kept a link to the member's last folder in `/dev/shm`, which did not outlast a reboot, and was heeded only at the old address. The proof below was wrongly taken to cover those cases, but on one machine the copy can change the old folder.
Now a folder notes its path, and its copy leaves a mark in it and beside it (`SupersededFolder`). The one beside it is for a folder that is set aside or put back. The copy checks again after marking, so of two that start at once, at most one serves.
A copy that is behind its original is refused at any address. `winnow mark-moved` leaves the mark for a copy on another machine.

**Cost.** A folder notes its path only from its first start under 0.8.0, so [the link came back](copy-of-an-upgraded-folder.md).

What is left is a copy that cannot reach the old folder, which is [a limit](../../docs/operating/tolerance.md#a-sole-voters-copy-on-another-machine).

| Attempt (reasoned, not built) | Result |
|---|---|
| The original looks for a successor | Its folder and machine are bit for bit those of a plain restart, and name no other address. |
| A mark beside the folder, or a lock | The copy may be on another machine. |
| The copy watches the old address, and tells whoever starts there to stop | Shortens the fork, but cannot prevent it: the original would have to wait for that call, for some chosen time. |
| A sole voter asks an operator at every start | Sound, but a single node would never restart unattended. |
| Every start at another address takes an operator's word, on the same machine too | The word reaches only the copy. In the test the original starts at its own address, so it would still serve. At a third address, the operator would be asked whether the old process has ended, which is true. It would add a warning, and prevent no fork. |

The two histories are: the original is killed and started again; or it is killed, a copy serves out of its sight, and it is started again. Its folder, machine and options are the same in both. A model that had not written this entry checked that.
