# Freezing and repair

## Freezing with a holder down

The first Freeze entry required the segment's holders to equal the log's. With one holder down that leaves two choices:
wait for it, which lets logs pile up, or drop it first, which leaves F copies until repair catches up, while the third
copy sits unlisted on a node that is only restarting. Instead the builder sends the segment to a replacement, and the one
entry changes form and holders together. Nodes keep any segment of an unfrozen extent, so a Freeze entry that commits
late still finds its files.

The checksum is part of a segment's file name. Two builders should produce equal bytes, but if they ever did not (two
versions in a rolling upgrade), one would otherwise replace the file that the other's entry is about to name.

The second holder decodes the segment and compares values with its log. Building twice and comparing checksums would
repeat an encoder's bug instead of finding it.

## Moving a copy takes two entries

Swapping holders in one entry has a race. The new holder's proposal times out, it deletes the unlisted file, the entry
commits after all, and the old holder deletes its copy too. So one entry adds a holder, and a later one drops another,
after each remaining holder has applied the first, read its copy through and vouched for it. A retired holder has nothing
to lose, and is dropped by the first entry.

No leader hands out repairs. Each node computes the same next step from the ledger, once for each distinct holder set,
and acts if the step names it.

## What the simulation found

The scenario tests run the real writer, store, freezer and repair under crashes, power loss inside a task, pauses, one-way
cuts, lost and repeated messages, failing fsyncs, restored disks and flipped bits. The first run found one fault: an
extent that was opened while a zone was out stayed in two zones for as long as it stayed open, and the cluster reported a
repair that never ended. The writer now closes an extent when a new one would be spread better.

After that fix, 3,000 seeds passed.

## How long repair takes

With 100 million rows on 5 nodes (commit 338f872, one run, no feeds running), one node holding 1.8 GB was killed, wiped
and started again. The count of missing copies, key shards included, went from 56 to 3 in 8 s, and to 0 in 12 s. Only
the new node and one other lack any given extent, so the limit of 128 MB/s a node is what sets the time.
