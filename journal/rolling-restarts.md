# Rolling restarts, and a codec that keeps to the level

## Stopping

**Problem.** Every stop was a crash. Writes in flight had an unknown outcome, the leader's stop cost an election, and nothing said when the next node might go.

| Option | Verdict |
|---|---|
| Drain the node | It moves all its rows and keys, for an absence of seconds. |
| Mark it as down early | The leader marks it up again while it is heard, and its advisory locks could be taken while its clients finish. |
| Another cause of lagging | The node's own lag watch would overwrite it, and only F nodes may lag, which is less than a zone. |
| A mark of its own that `Cluster.lags` includes | Chosen. Writers, readers, relays and the leader already go round such a node, so the stop only waits until they have. |

The mark outlives the process, since a node counts as up before its services have started. No file is closed, so there is still one way to start.
A JVM ended 300 to 600 ms after its last hook, so the node closes its links first. What that gains was not measured apart.

**Runs** of [the benchmark](figures-0.7.md#a-rolling-restart), as the longest wait of a statement on another node:

| Version | ms | Rate |
|---|---|---|
| The lead moves as soon as the mark is set | 360 | No verdict of "not held" |
| The same, on a host that took a quarter to a third of the cores | 3,275, 3,324 | Not held: 77% and 70% of rows in time |
| Writers get 400 ms to leave first, and look for the heir every 5 ms, not 50 | 344, 259, 323 | Held |

One quiet run before is too few to show that the second version gains anything.

**What is left.** Most seconds with a wait of over 200 ms had a hand-over of the lead, which took 140 to 240 ms. It is code that runs for the first time: on an idle cluster, the heir loaded 260 classes, 160 of
them lambdas, in a hand-over of 229 ms. Rehearsing an election at each start, or an ahead-of-time cache of classes, should remove much of that. Neither was tried. The other such seconds came when a node's feeds moved to the others.

**A bug that only 39 nodes showed.** The mark waited until the node could vote. One that is no voter never has the pages of times, so from a cluster's fourth minute on, each zone took 135 s to come back instead of 23.

**39 nodes, a zone at a time.** `winnow promises --upgrade --nodes 39 --zones 3 --rate 2000 --hold 3 --seed 1 --memory 256m --aim leader,follower --faults kill,pause,isolate,power_loss,lag,wipe,restore,reset`
then broke no promise, on 11 shared cores. It took 653 s and checked 3.4 million rows. No call failed on a spared node, and the watermark stood still for 4.5 s at most.

## Levels

**Problem.** Each new field, case and message had to be guarded by hand. One that was forgotten would reach the ledger, and stop every node of the earlier release.

| Option | Verdict |
|---|---|
| A handshake on each link | Entries and relayed messages cross many links, and files cross none. |
| Drop new fields silently below their level | A command would have another effect than its proposer meant. |
| Refuse to write them | Chosen. The level is in the schema line, the script puts it there, and the build checks it against each release. |

The level belongs to the process, since the codec is static. Raising it on *reading* a new field looked neat, as such bytes prove the level, but a client's backup could then raise it. Frames carry it
instead, in one byte. A later release also used to found its clusters at level 1, so `Found` now has the founder's.

The schema still cannot tell if a release gives an old entry a new effect on old fields.

## The later build

A checked-in jar falls behind, a patch breaks with each new command, and a switch would put test code in the product. So `LaterBuild` edits four small source files by pattern and compiles them over the
current classes, which the quick suite does too. That build ignores the level on purpose, so that the codec alone is what is tested.
