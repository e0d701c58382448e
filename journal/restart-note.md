# A restart note lets a bare majority serve

With one of three nodes down, restarting another stopped all service until an operator acted. The restarted voter could not tell its own disk from
[a restored one](no-timeout-decides.md), and [four earlier ideas](bugs/majority-does-not-serve.md) each lost an entry or cost more than the wait.

## The rule

Memory that outlives a process is not restored with a disk. A current voter keeps its term, its acknowledged log end and the incarnations there. After a restart, a folder that matches
is current if, with it, a majority of current voters knows no later incarnation of it. The new process asks under the old one's incarnation, since a fresh claim would outrank, and so hide, the one
that it asks about. To the others it is then a process that was paused, which they already had to bear.

## The search

`SurveyHistoriesTest` runs the real `Survey` in a model of Raft. That has elections, late answers, votes, acknowledgements and appends, reboots, folders that move or run twice, restores of log, term or incarnations, and
joint changes of voters. It looks for two leaders in a term, a leader that lacks a committed entry, and two entries at one index.

| Left out | History that loses an entry | Found by |
|---|---|---|
| The term | 2 votes for 1, is restored, trusts its note and acknowledges the old leader's entry. Then 1 wins. | The search |
| The log end | 2 acknowledges an entry, is restored, trusts its note and elects 1. | The search |
| The others' word | 1 runs elsewhere, and returns to its old folder and note. It counts as healed, and then 3 is restored. | Reasoning, then replayed |
| Leaders pass incarnations on | 1 runs elsewhere while 4 replaces 2. It returns to its old folder, and 4, which has never heard of that run, vouches for it and is elected. | Reasoning, then replayed |

**So the rule was unsafe as first stated,** by the last row, with one restored folder. A leader's calls now carry the incarnations whenever those have changed.

No history lost an entry under the whole rule. That is no proof for all sizes: the last two rows are longer than the full search reaches, and 60,000 random histories missed the third.
The model also leaves out `give-up`, snapshots, sole voters and pairs. The last two do not use the note.

## Other choices

| Choice | Why |
|---|---|
| The successor raises its incarnation by the least step | A virtual machine's snapshot often includes its memory. If it was taken while the node was stopped, folder and note would match for ever after. Now whoever has heard of the next start voids the note. |
| A leader notes what it has committed, not what it has sent | Entries that it has sent may not be on its own disk yet, so a kill would often leave a folder that does not match. |
| A plain write, not a mapping | A mapping of a full `/dev/shm` kills the process, and a kill between two stores would tear the note. |
| A restarted voter does not vouch | Both notes may be outdated. Two of three that restart together therefore still wait. |

A first version erased the note before reading it: until a new process has taken the old incarnation, that outranks it. Every test that expects a wait passed, and only the one that expects service failed.
