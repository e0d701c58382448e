# A damaged Parquet file loaded with other amounts

**Found by** two reviewers of c6ed313f (models), with files from pyarrow, which writes no checksums by default.

**How it showed.** One flipped bit among a page's marks for NULLs gave 9,000 rows no amount, or gave 512 rows leftovers of earlier pages. `winnow load` exited with 0, and pyarrow refused both files.

**Cause.** Hardwood 1.0.1 returned silently from a stream of marks that had ended, and read on into a reused buffer.

**Fix.** Winnow checks the lengths itself. To find what needs checking, one bit at a time was flipped in 160 files from pyarrow: six types, each of their encodings, five codecs and both versions of pages.

- `ParquetCodec` unpacks each page into an array of just its length. The library's Snappy also wrote past its buffer if a page's header was damaged, which ended the trial's process.
- `ParquetRuns` walks the runs of marks, booleans and dictionary places before any row is sent, and checks the blocks of differences. The library cuts a run's value down to its width, so that a mark of 2 is NULL.
- The footer is read a second time, by Parquet's own strict parser. A footer whose list of row groups had become empty loaded no row and said that all was well, so the groups must add up to the file's count.
- A decimal must fit its own type, and the type its bytes.
- A tester of these checks found two more flips in the footer: a column with NULLs that is called required, and a scale above the precision. Both are refused.

| Reader | Flips | pyarrow refuses, and the file loads with other values |
|---|---|---|
| Hardwood 1.1.0 alone | 19,200 | 151, most of them decimals |
| 1.1.0, with the checks of runs, groups and digits | 40,000 | 1 |
| 1.0.1, with those and `ParquetCodec` | 40,000 | 49 |
| 1.0.1, with all checks | those 49 | 0 |

In 114 more, the load is refused at a bad decimal or bad UTF-8, but a spoiled value came before it. pyarrow finds these only by `validate(full=True)`, and not as it reads.
A third of all flips change a value and leave a valid file. Only a checksum can tell those, and one that a page has is checked.

**The upgrade to 1.1.0 was tried first, and undone** (360397dc has it). A tester found that it refuses every file of fastparquet, which pads each page with eight zero bytes, and the library has no setting for that.
It does read a Java writer's `INTERVAL`, which stays a known issue.

**An option that lost.** Comparing the footer's count of NULLs would catch more flips, but a writer whose statistics are wrong would be refused for good, and it says nothing of dictionaries.

**Cost.** Pages with NULLs or a dictionary are unpacked twice. The check runs on all cores before the load.

**Test.** `ParquetLevelsTest`.
