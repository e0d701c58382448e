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
Without that, the search also finds a loss that needs no note, and so lay in the earlier rule: 1 goes on running beside its copy, at one address, and elects 4.

No history lost an entry under the whole rule:

| Voters | Who restarts | Starts | Terms | Tried |
|---|---|---|---|---|
| 3 | Any | 2 | 2 | All 1,286,655 states |
| 3 | One, on two machines | 3 | 2 | All 5,688,766 states |
| 3, while one is replaced | One, on two machines | 1 | 2 | All 2,547,212 states |
| 5 | One | 1 | 2 | All 247,155 states |
| 3; 3 with a replacement; 5 | Any, three of them on two machines | 8 | 4 | 60,000, 40,000 and 30,000 random histories of up to 100 steps |

The test runs smaller bounds than these. Neither is a proof for all sizes, and the random histories are weak: 60,000 missed the loss without the others' word.
The model also leaves out `give-up`, snapshots, sole voters and pairs. The last two do not use the note.

## A note that comes back

Two histories with one older node still elected a leader that lacked entries. Both came with the note, and `RestartNoteTest` replays them on real voters.

| History | Remedy |
|---|---|
| 1 stops, and its machine is saved with its memory. It starts on 2's word while 3 is cut off, and they commit. The machine is resumed, and 1 starts on 3's word. | The note names its witnesses, and a second survey tells them of the successor before it votes. |
| A running voter's folder and note are copied, and put back after it has stopped. | The note holds its file's inode number, and is void if the file's times were set. |

To 1 and 3, the first history looks as if 2 had simply failed while 1 was stopped. So no safe rule lets either of the two others vouch alone, and one of those failures must mean a wait.
Comparing clocks across the stop would have let time decide safety. A resumed *process* was never found out, with or without a note.

### Trying the witnesses

A tester (a model) added witnesses to the search: any choice of the first, one suspected voter, the second survey, machines that are saved and resumed, and emptied logs.
Without witnesses, or without the second survey, the search breaks history. With both it does not:

| Voters | Who restarts | Starts | Terms | Tried |
|---|---|---|---|---|
| 3 | One, which may be saved | 2 | 2 | All 1,170,897 states |
| 3 | The same, whose folder may also move | 2 | 2 | All 13,924,597 states |
| 3; 3 with a replacement; 5 | Any, of which two may be saved | 8 | 4 | 60,000 random histories each, half of them from a note that has been used |

Among five voters, as many random histories found no loss even without witnesses, so they show little there. Reading the code found three more gaps:

| History | Remedy |
|---|---|
| 1 is saved, and loses its vote. It starts, and drops its log before its survey ends. Added again, it votes under the incarnation that it had borrowed, so the resumed note looks unused. On real voters one term had two leaders. | A survey without the note never keeps a borrowed incarnation. `UsedNoteTest` |
| A witness is told of the use, is restored, and then answers the question that follows. | An answer counts only if it shows the asker's incarnation. `UsedNoteTest` |
| One snapshot starts on two machines. Both pass the first survey, and take the same next incarnation. Replayed in the model. | [The successor is random, and announced first](bugs/two-clones-both-vote.md). |

## What it costs

Each voter rewrites the note once for an append or a commit. With nine incarnations that took 2.2 to 4.1 µs. One client's single-row inserts do not show it
(`pgbench`, three nodes on three cores of a busy machine, 10 s after 20 s of warming up, alternately):

| | Mean latency, ms | CPU of all nodes for a write, ms |
|---|---|---|
| With no file for the note | 5.91, 6.28, 6.80 | 9.3, 9.9, 10.5 |
| With the note | 7.95, 6.21, 6.72 | 12.0, 9.7, 10.5 |

## Other choices

| Choice | Why |
|---|---|
| The successor raises its incarnation by a small step | A virtual machine's snapshot often includes its memory. If it was taken while the node was stopped, folder and note would match for ever after. Whoever has heard of the next start voids the note. |
| A leader notes what it has committed, not what it has sent | Entries that it has sent may not be on its own disk yet, so a kill would often leave a folder that does not match. |
| A plain write, not a mapping | A mapping of a full `/dev/shm` kills the process, and a kill between two stores would tear the note. |
| A restarted voter does not vouch | Both notes may be outdated. Two of three that restart together therefore still wait. |

A first version erased the note before reading it: until a new process has taken the old incarnation, that outranks it. Every test that expects a wait passed, and only the one that expects service failed.
