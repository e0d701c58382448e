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

**One extent at a time for each table and node.** Sending to the next extent while the last is still being numbered
would save one round trip a rollover, but a failure of the old one would then reorder a feed's statements. The next
extent is opened ahead, and gets rows once the last is drained.

**A holder is slow relative to the fastest holder,** not by a fixed timeout. Under general overload a fixed timeout
blames everyone in turn, and each failover adds load.

**Overload queues before the log.** Admitted but unnumbered bytes are held to what was numbered in the last 250 ms (at
least 4 MB). A large fixed window would put a light feed's statement behind seconds of a heavy feed's rows in the same
extent, where no fairness rule can reach it.
