# Descriptors, mappings and loops that grew with the number of extents

## The problem

Three faults had one shape: something was done for every extent at once.

| Symptom | Cause |
|---|---|
| `count(*)` over 12,000 segments ran out of descriptors, marked sound files damaged and stopped Raft | A turn kept every segment open until its end, each file had two descriptors, and any failure to open counted as damage. |
| Freezing slowed with its backlog | The end of each job walked all unfrozen extents. |
| A range was rebuilt at one row a step with over 256 overlapping segments | A step read from all extents that overlap it, and so was shortened until at most 256 did. With 257 at the start, that is one row. |

## Descriptors

| Option | Why not, or why |
|---|---|
| Close a segment as soon as a scan is past it | Done, but not enough: 1,000 tables on three writers are 3,000 open logs, and each must stay appendable. |
| A hard limit on leases in the store | A full pool must block or refuse, and an append would wait for scans. |
| Let any open file give up its descriptor between uses | Chosen. It covers logs, segments and key runs alike, and nobody waits. |

`OpenFiles` asks idle files in clock order once 1,024 have a descriptor. A file finds itself again by name, so renames and deletions
go through the same class, and a file that is about to lose its name opens its descriptors for good. A file with unsynced writes keeps
its descriptor, because Linux reports a lost write only to descriptors that were open at the time.

Segments under 128 kB are read with `pread` and never mapped. That bounds mappings, and spares the handshake with every thread that
closing a shared mapping costs. It also replaced the class that loaded small files for checking.

A shortage is told from a fault by the text of the error, since the JDK gives no number. It fails the one read or write.

## Rebuilding

`RawKeys` merges the extents by sequence number, with a small read-ahead for each, and asks an extent again only when the merge nears
the end of what it gave. Asking all overlapping extents in waves would have been simpler, but one dense extent among thousands of
sparse ones then costs thousands of requests for each 8,192 rows.

## Results

On a busy shared machine, single runs:

| Case | Now |
|---|---|
| `count(*)` over 12,000 one-row segments, 3 nodes, cache off | 0.34 s cold and 0.07 s warm, with 1,145 descriptors |
| Freezing 150 and 1,500 waiting extents | 14.5 and 6.2 ms of CPU each, the compiler included |
| 600,000 rows in 300 overlapping segments, index deleted | Rebuilt within the case's 40 s; before, 115 rows a second |
