# Two trade-offs in the key shards

Both rivals were built on the index's own runs and measured by `winnow bench index --rows 80M --stores
winnow,fingerprints,follower` at commit 3a61e1f, which holds them. They were built as indexes, not as whole
shards with a protocol. Each got its best case: no network, and one sync at the end where the real index
checkpoints every 5 s. One run each, on a shared machine, with 2 bytes of memory a key. All verdicts were right.

| Keys per CPU-second | Full keys (kept) | Fingerprints only | Taking a sibling's verdicts |
|---|---|---|---|
| `venue`, new keys | 2,740,540 | 3,966,346 | 5,109,300 |
| `venue`, a replay in order | 4,758,029 | 3,751,479 | 21,406,480 |
| `venue`, old keys in no order | 193,466 | 133,589 | 21,886,087 |
| `venue`, bytes a key on disk | 13.8 | 9.5 | 13.8 |
| `random`, new keys | 2,341,621 | 3,544,768 | 3,923,336 |
| `random`, a replay in order | 5,131,193 | 3,606,210 | 10,791,759 |
| `random`, old keys in no order | 219,178 | 74,484 | 11,108,067 |
| `random`, bytes a key on disk | 28.8 | 9.5 | 28.8 |

## Full keys, or fingerprints confirmed from raw rows

Fingerprints alone save 0.11 to 0.15 CPU-seconds per million keys and copy, and 4 bytes of disk for `venue`
keys or 19 for `random`. I had expected the disk to decide it, but front coding had already taken most of the gain.

They lose on old keys by 1.4 to 2.9 times even with the segments on the same disk. In a cluster most
confirmations are a call to another node, and with one resend in 200 nearly every round has some. So every
round would wait for a second exchange, with the holders of any old segment, and a pause on any of those nodes
would hold the watermark. With full keys a round needs only its own slices. Full keys were kept.

The price is real for long random keys: at 400 M rows and three copies, `random` keys take 23 GB more.

## Every copy probing, or one

A copy that only stores the winners saves 0.17 CPU-seconds per million keys. With two such copies that is 0.34
of the 1.1 to 1.3 that three indexes cost. It needs no filter, so a node's memory would go three times as far,
and cold duplicates would be read once instead of three times. It wins on every figure.

It was not kept. With one prober, its pause stops the watermark until another takes over, and that one starts
with no filter. With three, the first answer counts and a paused copy costs nothing. And a wrong verdict from
one bad copy would be copied to the others, where now it is outvoted. If memory or cold reads come to limit a
large cluster, the middle way is worth building: with five copies, three probe and two follow.
