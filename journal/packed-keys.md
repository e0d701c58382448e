# Keys that travel packed, and how many copies get them

## The problem

On 60 machines with 5 copies, keys took 314 of the 526 bytes that a `venue` row put on links. Sending them once to each column had
brought that to about 150, still 45% of all traffic. A key of 24 bytes went whole, with 8 more for its offset and its start. Each corner
decoded it into five objects a piece, and encoded it again for each copy.

## The roofline

A key crosses one link to its column's corner and one to each copy, less those that are the sender or the corner: 4.5 to 6 crossings.
What a shard cannot know beforehand is the key's row and its difference from the last key of the same feed.

| Key | Row | Difference | A crossing | A row |
|---|---|---|---|---|
| `venue`, 60 ranges | 7 bits | 7 bits, the same ones | 1 to 2 bytes | about 10 |
| `random` | 7 bits | 128 bits | 17 bytes | 75 to 100 |

## Options

| Option | Verdict |
|---|---|
| The columns' own packing of patterned values | Not built. It takes 19 bytes of header for each 8 of key, and one resend from another day spoils a whole plane. |
| Each key as its difference from the one before | Chosen. With 570 ranges a slice has a few keys for each, so a section's first key is written against a model that its pack has once. |
| One pack for each range | Not built. The five ranges of a group go to the same nodes, and share a pack. |
| Sending the hash too, so that it is computed once | Not built. It would triple a `venue` key's bytes to save about 12 ns in each copy. |

Corners no longer open what they pass on, and the inbox holds packs. A batch is unpacked on the thread that judges it.

Ten nodes on one machine, 5 copies, 1.5 M rows, from `winnow.link.sent.bytes`:

`winnow bench --nodes 10 --memory 300m --rows 1500k --rate 0 --readers 0 --feeds 20 --batch 5000 --set judge.directNodes=3 --keys K --keep`

| Bytes of keys for each row | Before | After (d54917b) |
|---|---|---|
| `venue` | 149 | 19 |
| `random` | 122 | 86 |
| `venue`, on 60 machines | 314 in 0.3.0 | 27 |

Packing and unpacking are not free. In profiles of three nodes on loopback the threads that split and send took 130 to 160 ns a row
before, and 170 to 180 after, and unpacking about 16 ns in each copy.

## Fingerprints first

[The earlier comparison](shard-trade-offs.md) found that fingerprints saved 55 of 77 bytes a `venue` row, with three copies and one hop. They
need 4.5 bytes and a row on each crossing, and a packed `venue` key with its row now takes 4.5 in all. So that gain is gone, and the
cost stays: replays were 1.7 to 3.6 times slower when cold. For `random` keys they would still save two thirds of the keys' traffic. They
were not built again.

## Fewer copies

`--set judge.copies=3` keeps each range on three of its group's five nodes. Three copies still outvote a wrong one. With the command
above and `random` keys, on one machine, one run each:

| Copies of a range | Bytes of keys on links, a row | All bytes on links | Index files, MB |
|---|---|---|---|
| 5 | 87 | 218 | 175 |
| 3 | 59 | 189 | 102 |

By arithmetic it also saves two fifths of the judging. With `venue` keys the traffic that it could save is about 9 bytes a row.

It is off. Service is promised with any F nodes down, and F is 4 where rows have 5 copies. With three, the loss of the wrong three nodes
stops the watermark until the range is rebuilt from all raw rows. Of 600 nodes, four at random include a range's three about once in
16,000 times, and one zone of three never does.
