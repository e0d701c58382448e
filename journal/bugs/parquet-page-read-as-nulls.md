# An old Parquet page was read as all NULL

**Found** while [checking the libraries' known faults](../library-faults.md).

**How it showed.** A page that marks its NULLs in the obsolete encoding `BIT_PACKED`, and whose first 32 values are NULL, gave NULL for its other values too, with no error.

**Cause.** Hardwood 1.0.1 takes every such encoding for RLE, which begins with a length of four bytes. With a length of 0 it leaves all values absent.

**Fix.** `ParquetPages`, which reads each page's header anyway, refuses any encoding but RLE for a column that may be NULL. Today's Java writers name `BIT_PACKED` for the other columns, which still load.

**Test.** `ParquetLevelsTest`, on a file that it builds itself. No file from a real writer of that age was tried.
