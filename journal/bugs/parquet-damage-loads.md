# A damaged Parquet file loaded with other amounts

**Found by** two reviewers of c6ed313f (models), with files from pyarrow, which writes no checksums by default.

**How it showed.** One flipped bit among a page's marks for NULLs gave 9,000 rows no amount, or gave 512 rows leftovers of earlier pages. `winnow load` exited with 0, and pyarrow refused both files.

**Cause.** Hardwood 1.0.1 returned silently from a stream of marks that had ended, and read on into a reused buffer.

**Fix.** Hardwood 1.1.0, and checks for what that still lets through. To find those, one bit at a time was flipped in 160 files from pyarrow: six types, each of their encodings, five codecs and both versions of pages.

| Reader | Flips | pyarrow refuses, and the file loads with other values |
|---|---|---|
| Hardwood 1.1.0 | 19,200 | 151 |
| With the checks below | 40,000 | 1 |

- `ParquetRuns` walks the runs of marks, booleans and dictionary places before any row is sent. The library cuts a run's value down to its width, so that a mark of 2 is NULL, and reads a run that ends early as far as it goes.
- A footer whose list of row groups had become empty loaded no row, and said that all was well. The groups must add up to the file's count.
- A decimal with more digits than its own type has is refused. These were most of the 151.

The one that is left has a decimal column relabelled as text in its footer. Into a `numeric` column those bytes are refused.
In 114 more, the load is refused at a bad decimal or bad UTF-8, but a spoiled value came before it. pyarrow finds these only by `validate(full=True)`, and not as it reads.
A third of all flips change a value and leave a valid file. Only a checksum can tell those, and one that a page has is checked.

**What the upgrade needed.** Its LZ4 still takes a block that is as long as its contents for those contents, so `ParquetLz4` stays. It refuses the count of -1 NULLs that parquet-java before 1.18 writes without statistics, so `ParquetInput` shows that as 0.
It reads a Java writer's `INTERVAL`, which ends that known issue.

**An option that lost.** Comparing the footer's count of NULLs would catch more flips, but a writer whose statistics are wrong would be refused for good, and it says nothing of dictionaries.

**Cost.** Pages with NULLs or a dictionary are unpacked twice. The check runs on all cores before the load.

**Test.** `ParquetLevelsTest`. The message that `ParquetReadingTest.aParquetPageThatRunsPast…` expects is now the library's.
