# A lost zone

With the leader's zone cut off, 73% of rows were in time on 495 machines. The watermark stood for 5.4 s, so no feed could have been served, whatever followed.

```sh
winnow bench --nodes 36 --zones 3 --memory 300m --rate 1k --feeds 24 --linger 400 --poll 300 --readers 0 --seconds 30 --then rate=1k,seconds=36,disturb=pause_zone,at=3
```

A first run of that kind, at 2,000 rows/s on four cores, stood for 5.0 s too, and had 92% in time. The nodes' logs gave the parts.

| From the pause | Before | Cause | After, two runs |
|---|---|---|---|
| A new leader | 2.3 s | A large cluster gives its leader 2 s, since it may only be busy. | 1.2 s |
| The zone is marked down | 5.0 s | The new leader began to count 1.2 s of silence. It also marked nobody unless most voters had been heard within 300 ms, though they report every 450 ms. With a zone gone, nearly all that are left must have been. | 2.0 s |
| The watermark stood for | 5.0 s | | 1.4 and 1.5 s |
| The latest row, from due to readable | 7.1 s | | 3.7 and 4.2 s |

**The election.** A shorter wait for every leader would depose busy ones, which [overload](overload.md) showed to be ruinous. But a busy leader does not silence the other voters of its zone.
So after 500 ms a voter calls all voters, who answer on their network thread. If a majority answers within 200 ms and nobody of that zone within 400, the leader is given up. The election itself is as before.

**The marks.** A zone with three voters or more now gets 600 ms. That is close to their 450 ms between reports, so a leader that heard nothing for a moment could blame whichever zone spoke first.
The silence is therefore counted up to the last word from any other member, and not by the clock.

**Small clusters** gave more than F silent nodes 4 s, as a sign of overload. From 15 to 32 nodes, that was every lost zone. A whole zone no longer gets that time. Only a unit test shows this.

**Calls to the lost nodes** waited for their own timeouts of 2 to 20 s, or until the link was given up: after 4 s, or 16 s in a large cluster. On five nodes, shuffled reports took 3.6 and 4.3 s and one of `_differs` 4.9 s.
Each caller could watch the ledger, but there are dozens. The link now fails its calls once its peer is both marked down and has been silent for a second, despite a ping. The worst such report then took 2.6 s.
The link stays open, since dialling a whole zone again and again would be more work. The ledger's own calls are left alone.

On 40 nodes with 40 feeds, once each, all rows were in time too. The latest took 4.8 s when the zone was paused, with a standstill of 3.0 s, and 3.1 s when it was killed and started again.
So there is little to spare, and that at 1,000 rows/s. No run had readers or separate machines.

With 20,000 rows/s and ten active readers, on 32 cores, in three runs:

```sh
winnow bench --nodes 40 --zones 3 --memory 400m --keys random --rate 20k --feeds 60 --linger 200 --poll 200 --readers 100 --active 10 --seconds 12 \
  --then rate=20k,seconds=33,disturb=pause_zone,at=2 --then rate=20k,seconds=40,disturb=kill_zone,at=2
```

| The leader's zone | Rows in time, % | The latest row, s | The standstill, s |
|---|---|---|---|
| Is killed, and returns | 100, 100, 100 | 1.8, 1.9, 1.6 | 0.5, 0.6, 0.5 |
| Is paused, and goes on | **98.3**, 100, **98.3** | 5.7, 2.8, 5.4 | 2.3, 1.8, 2.3 |

So 99.9% was missed twice. The likely cause is in the load generator. A paused node's kernel still takes connections, so its feeds leave only when the generator's one watcher sees it marked down.
In both misses the zone had that watcher's first node and its second, and two of its samples failed, each after 2 s. The generator was left as it is. A client needs its own short way to tell that a node is gone.

The columns of the first table are all changes together, except that the election's time is its own. None of them decides anything but speed, and none adds a message or a field.
