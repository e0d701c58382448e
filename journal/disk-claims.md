# No file without a claim on the disk

Seventeen bugs came from a writer that did not ask for room, or asked only before it began. A node also had six accounts of its one disk, each made by its own walk of the folder, and none saw the others' writes.

Now `Disk.create` takes a `DiskClaim`, and the file asks it before each write. A node has one `DiskRoom`, which gives claims by use.

| Writer | Before | Now |
|---|---|---|
| Segments, fetched files, logs made again | A call beside each write, or a callback that a draft could go without | The draft's claim |
| Spills | A look at the disk every 16 MB, by a hop to another thread | The claim, on the thread that writes |
| Projections | A look at the disk for each write | The claim |
| Spools | Two hops to another thread for each piece | One. The claim keeps their rule of sharing. |
| Merges of key runs | Not counted until the next look, a second later | Counted as they are written |

The account looks at the disk once a sixteenth of the reserve, or of what is free if that is less, has been written by anyone. So all writers together overshoot by that much and one write each.

`DiskClaim.UNLIMITED` is the way out, and a search finds its users: the ledger's and other small files, a stub that replaces its segment, and files whose growth is admitted earlier.
Those are logs, where each append has its own use, and key logs, whose shard pauses as a whole. So a feed's writes pass no new code.

**Not chosen: reserving a file's whole size at its creation.** Spills, spools and logs do not know theirs, and an estimate for a segment that errs high refuses the freezing that would free the disk.
