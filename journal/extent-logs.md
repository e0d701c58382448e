# Extent logs and the writer

## The problem

A row is written three times and read at least twice (its key by the judge, all of it by the freezer) before it is a
segment, and until then every report scans it from the log. The log has to be cheap for all of these, whether feeds send
one row or a million in a statement.

## Decisions

**Columnar blocks, made once by the writer.** A holder checks CRCs and writes the bytes; it never decodes. Each column
of a block has its own CRC, so the judge reads only the key and a report only its columns. One CRC a block would have
made each of the freezer's column passes read the whole log. Values are packed to whole bytes above the block's least
value. Dictionaries and bit packing are left to the segment, since the log lives for seconds under load.

**Small statements share a block, and rounds end only between blocks.** The first plan let a round end at any statement.
Then the remainder after a failover could start inside a block and would need decoding and encoding again. With
"pieces" (whole statements in whole blocks) the remainder is the same bytes with a new header, and every copy of a log
has the same block boundaries, so repair can take each block from whichever holder has it sound.

**A recovered log takes no more rows.** The alternative is to cut the torn tail and go on. But after a failed fsync the
page cache can show bytes that are not on the disk, and a repeated append would then be confirmed without a write.
Refusing costs one new extent after a restart, and removes truncation from the code.

**At first, one extent at a time for each table and node.** Sending to the next extent while the last is still being numbered
would save one round trip a rollover, but a failure of the old one would then reorder a feed's statements. The next
extent is opened ahead, and gets rows once the last is drained.

**A holder is slow relative to the fastest holder,** not by a fixed timeout. Under general overload a fixed timeout
blames everyone in turn, and each failover adds load.

**Overload queues before the log.** Admitted but unnumbered bytes were first held to what was numbered in the last 250 ms (at
least 4 MB). A large fixed window would put a light feed's statement behind seconds of a heavy feed's rows in the same
extent, where no fairness rule can reach it.

## What measuring changed

**Finished logs are overwritten, not deleted.** `pwrite` was 12% of all node CPU in the first profile, and logs were the
largest writer. A loop of write and `fdatasync` on ext4, run twice:

| Bytes a write | Growing a file: wall, CPU in µs | Overwriting one |
|---|---|---|
| 4 KB | 936, 199 and 492, 139 | 376, 78 and 328, 73 |
| 64 KB | 773, 230 and 932, 244 | 365, 117 and 405, 107 |
| 256 KB | 1336, 408 and 1453, 440 | 674, 204 and 711, 202 |

Headers were already bound to their extent, so the old bytes need no clearing. A spare goes only to its own table:
otherwise every small table would end up sitting on a big table's 70 MB file.

**"Slow relative to the fastest" was not enough.** On an overloaded machine the writer's own copy is always first, and
one run failed over 54 times, each time sending its window again. Now a holder is blamed early only if at most half the
holders are behind, and patience grows with the lag that recent appends had.

**Readers keep their place.** Windows of 4,096 rows cut across blocks, so blocks were read and checked twice. Keeping
each column's last block, with tighter decoding loops, in ns a row on nine columns:

| Rows a block | One pass for each column | Three columns at once |
|---|---|---|
| 4,096 and 904 | 60 to 38 | 14.6 to 9.4 |
| 2,400 | 61 to 48 | 14.5 to 9.7 |
| 150 | 204 to 208 | 28 to 27 |
| 1 | 1,410 to 1,191 | 220 to 182 |

**Two first decisions were reversed,** on reasoning and not on a side-by-side run. A feed with one 50,000-row statement in
flight can keep up 255,000 rows/s only if each takes under 196 ms. One such statement filled the 4 MB window, which is
now at least 12 MB ([large statements](large-statements.md)). And a rollover stopped every feed for a round trip, so now the next extent takes rows
while the last drains, from every feed that has none left in it.
