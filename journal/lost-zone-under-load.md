# A lost zone under load

On 600 machines the leader's zone cost [two elections and a standstill of 13.4 s](projections-on-many-machines.md). That run's logs were not kept, so the seconds were traced in three smaller ways:

- 34 real nodes of 300 MB on three cores, at 1,000 rows/s, with Ratis's elections logged. Zones were paused, or cut off by a packet filter.
- 60 one-core machines with 2.1 billion random keys, at 150,000 rows/s. They first ran after the first three changes below.
- `LateFeedsTest`'s 40 simulated nodes on slow cores, with each second's messages, handshakes and busy time. Its ledger is a model, which elects after 0.7 s and marks the zone after 2.7 s.

## Until the zone is marked down

| Wait | How it was known | Change |
|---|---|---|
| The election took a second, or was repeated, in 2 of 5 paused zones. | Ratis's own timers, 750 to 1,000 ms, are not stretched in a large cluster. So they began pre-votes just as the voters gave the leader up. A voter in a pre-vote answers no candidate until its own round has timed out on the silent voters, and with 8 of 13 left, two such voters block the election. | A voter asks for no pre-vote until a second after it gave the leader up. |
| The new leader counted the zone's silence anew, for 0.8 to 1.0 s. | The logs | The voters that found the zone's voters silent ask eight more of its members, during the election. The winner goes by that. |
| Each member was an entry, and two on its return. | From the code: 200 and 400 entries at full size, each of which has every node plan anew. | One entry for each beat. It was not timed apart. |
| On the 60 machines there were still two elections, after a kill too. | The founder has the lowest id, and so won. Half a second later it handed over, as a busy founder does. That took 1.1 and 1.5 s more. | It stands last among equal logs, and stays for 15 s if it succeeds another. Not timed. |

On the 34 nodes, the zone was marked down after 2.1, 2.1, 2.3, 3.0 and 3.3 s before, and after 1.2, 1.3 and 1.4 s with the first three changes. On the 60 machines it was 1.45 s.

Stretching Ratis's timers fourfold was the other option for the first row. A spoiled election would then cost 3 to 4 s, and not one.

## From then on

The simulator's longest wait for an acknowledgement was 10.3 s, and still rising. That part was the heaviest writer's window, which never let it catch up, and is mended by its own change.
The rest was the slowest nodes' cores, which were full just when every round needed them. Five seeds, with marks after 1.4 s, and each line without one change:

| | The longest wait, s | Mean | Handshakes in 7 s |
|---|---|---|---|
| All | 4.6, 3.8, 3.7, 6.8, 4.8 | 4.8 | 92 |
| Without links to the corners that stand in | 4.9, 5.2, 4.9, 7.9, 6.7 | 5.9 | 170 |
| Without the rest before freezing | 5.2, 5.5, 4.0, 6.0, 6.3 | 5.4 | 118 |
| Without detours that lead on to a corner which is up | 5.2, 4.5, 3.7, 7.5, 5.1 | 5.2 | 129 |
| Without those three, and without knocks at holders | 5.3, 5.8, 7.4, 9.7, 7.1 | 7.0 | 256 |

Any change of the order of events moves one seed by up to a second, so only the means tell. Links to the next relay and the next holders came later, and took the first seed from 5.4 to 3.3 s.

**One silent holder** was worse than a zone. A writer left it at once only if it was calm, and under load none is. It then waited until its link gave up, or for the mark.
Now it knocks at all holders of a late append, and compares their answers. With one of 40 slow nodes cut off, three choices of it cost 7.4, 9.7 and 6.7 s before, and 6.4, 4.3 and 2.2 s after.

**Before the marks,** everyone met the zone's nodes one by one. On the 60 machines, writers left one holder after 0.7 s, and the rule for zones gave them another of the same zone.
A node now looks at a whole zone once one of its nodes is late, and tells its neighbours. With the model's late marks, the first, second and fourth seed went from 5.6, 4.6 and 4.7 s to 4.2, 3.9 and 3.6.
That is what `LateFeedsTest` needed. It had little to spare, and of nine other seeds, five took 5.8 to 8.8 s. [They were traced later](catching-up-after-a-lost-zone.md). In one that was, earlier, the heaviest feed's node was behind before the cut.
Real marks come sooner than the model's, so real nodes gain less, except where a zone has under ten nodes or the leader is late.
Of the 34 real nodes, cold and on crowded cores, the first found a cut zone silent after 1.0 s and the last after 2.2, and the mark came after 1.6. None found a zone silent that was not.

## The return

When the zone came back on the 60 machines, the rate halved for 5 s and feeds were up to 4.8 s behind. The logs show one failover.
One second after a cut of 12 s was healed, the 34 nodes had 500 connections on which TCP had doubled its pause at least twice. A node is back as soon as any one link works, so it is used while others stand.
Links that are still silent when the ledger shows the return are now opened anew. **That this was the machines' stall is not proved,** and no run compares it with the old code.

A second run on the 60 machines had all changes so far, and 4 billion rows. The cut cost one election and a standstill of 2.0 s, and every row was in time.
The return still made 1.1% of the step's rows late, on nodes that scans and copies had left no idle time. The simulator then showed two more things, which have not run on machines:

| In the first seconds | Change | Simulated |
|---|---|---|
| A node that was cut off suspects all others. So its shards asked no sibling, and had every holder read the keys of the whole absence from raw rows. | Until it has caught up, it asks all siblings that are marked up. | 1,700 readings in the first second became none, and one seed's longest wait went from 5.1 to 3.2 s. |
| All returned nodes fetched their segments at once, from nodes that were still doing their work. On the machines that was 54 of about 220 MB/s. | They begin 15 s later. | With a first form of it, the watermark stood for 0.8 and 0.5 s, and not 2.1 and 0.9. The longest wait was as before. |

A keeper that returns is the first of its slice at once, and computed all that it had missed while its readers waited. It now copies that from the others, and refuses readers until then.
That does not end [the slow reads of the past](failover-waits.md#what-is-left): as two of five nodes returned to crowded cores, `latest` still took 2.8 and 4.9 s.

## What failed

| Tried | Result |
|---|---|
| No `Cancel` to holders behind a lost relay | A mean of 4.8 s with it, and 4.6 without |
| A writer avoids the zone of any two holders that it shuns | Still 6.0 s without marks, since each holder was met first. Asking the zone replaced it. |
| Giving the model the real marks of 1.4 s | It would pass the test with no change to the writers, and so show nothing of them. The model is as it was. |

## Costs, and what is left

A node of 600 keeps about 200 links, and not 145. An extent that has lost a holder stays a log for 8 to 16 s longer, with fewer copies in reach. A late append costs a knock at each holder, once a second at most.
A zone whose link stalls for half a second is gone round until it answers, which closes the extents that it holds. All of this decides only speed.

- Reports still take 4 to 6 s in the simulator, whose calls do not fail when their node is marked down.
- After the kill on 60 machines two voters stood at once, since each waits only 40 ms for the others' logs. One won. A split vote would cost a second.
- A client of a lost node has to notice that by itself. The benchmark's feeds take 2 s for it, and then two statements to catch up.
