# Making log blocks early, and packing them

## The problem

A profile of one node loading 100,000-row CSV statements showed each row being handled four times between parser and log.
Sixteen statements of 9 MB overflowed the memory for waiting rows, so most were encoded for the spool (11% of the node's
CPU), decoded again (3%), joined into one batch (2%) and encoded as blocks (3%). All but the first step came after the
client's last byte, and so before its acknowledgement. Meanwhile the disk limited long keys and wide rows, and a log stored
text as it came.

## Blocks as rows arrive

A long statement's batches now become log blocks at once. They wait in that form, in memory or in the spool, and the commit
only hands them over. Small statements stay batches, since they share blocks with other feeds. A block is decoded again only
if it is tiny, or a column was added before the commit.

## Packing text

| Option | Verdict |
|---|---|
| Sharing each value's prefix with the last | A row can be read only after all before it, and random digits gain nothing. Not built. |
| A dictionary for each block | Costs a hash and a probe a value, and does nothing for keys. Not built. |
| Keeping just the bits that vary, with `Long.compress` | Tightest, but a loop in the interpreter, in C1 (which small nodes stay in) and on processors without the instruction. Not built. |
| **Planes of 8 bytes: drop what is constant, halve digits** | Chosen for identifiers. No branch depends on a value, and any row reads alone. |
| **LZ4** | Chosen for long values that planes do not shrink, if a sample of 8 kB loses a third. |

A packing is used only if it saves a quarter. `ValuePackingTest` holds these sizes, in bytes a value:

| Values | As text | Packed, at most |
|---|---|---|
| Venue, date and a counter | 24 | 2.2 |
| Random hex digits | 16 | 8.1 |
| A UUID as text | 36 | 18.2 |
| Short JSON | about 42 | 16 |
| Random bytes | 40 | 40.1 |

A block of constant values can now be a thousand times smaller than its rows, and the freezer sized its reads by a log's
bytes. So a header records the unpacked size, in two bytes that version 1 left zero, and reads and `extent.bytes` go by that.

Appends were up to 1 MB and a block, which is past what the network's allocator pools. With 1 kB rows, allocating and zeroing
those buffers took 2% of all CPU. They are now 256 kB and a block.
