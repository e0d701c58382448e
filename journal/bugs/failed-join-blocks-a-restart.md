# After a newcomer had failed to start, a sole voter did not come back from a restart

**Found by** a tester of the core (a model).

**How it showed.** A second node ended because its SQL port was taken, and stayed `joining`. When the first was restarted, it waited for that one until an operator gave it up.

**Cause.** A sole voter waits for every member, since its folder may be from before the others became voters.

**Fix.** A node with an empty folder tries its SQL port before it joins. If it fails later, the leader marks it down, and from then on it counts as a node that never came:
a restarted sole voter asks it and listens for a second, but waits only if `--join` or the founding record names its address, or any address that a member has left. The record names it again as soon as it is up.
With more voters, the leader retires such a member after 5 minutes.

| Attempt | Outcome |
|---|---|
| Wait for no joining member (f0026161) | Undone. An image from any ordinary join would serve an old history, although `--join` named the newcomer. |
| Have a sole voter retire a newcomer that stays down | A retired member's address is excused for good, so it breaks the same guard of `--join`. The wait would also last until then, and a short time ends newcomers that are only cut off. |
| Retire it, and let it come back under its number | Much relies on retirement being final. Not built. |

**The first version served an old history.** It looked only at the newcomer's present address. The tester of these fixes (a model) had `--join` name X, and a newcomer fail at X and then at Y.
The founder's image from then served 0 rows of 1, where it had waited before. X was excused as a member's former address, and the newcomer since Y was no seed. My wrong guess was that a seed is either a stranger's or a member's present address.
Now a failed newcomer is excused only if every unheard seed is the node's own, given up, or still awaited without it. The ledger does not say whose a former address was, so any one brings back the wait for all members.

**What it trades.** An image of a whole machine whose only other members were failed newcomers, with no `--join`, now starts. So does the image from before they came, which is [a stated limit](../../docs/operating/tolerance.md#old-images-of-whole-machines).
Any fix has such an image, namely the folder of the restart that is to succeed.

**What is left.** A sole voter that stops within about a second of the newcomer's death has not marked it down, and waits. Its bytes are those of an image from a join that went on.

**Tests.** `RestartTest.aSoleVoterDoesNotWait…`, `anImageWaitsForANewcomer…`, `anImageWaitsForAFailedNewcomer…` and `aNewcomerThatStaysDown…`; `FailedJoinsTest`.
