# An ordinary row without an amount was taken for a trailer

**Found by** a tester (a model).

**How it showed.** A file was refused because its first row, `XLON0000000`, lacked an amount, as one row in seven did.

**Cause.** A key of zeros or nines counted as odd, and a column as always filled if under a quarter of it was empty.

**Fix.** Such a key is not odd next to its neighbour in the series. A code with the rows' letters may lack what over 1% of the rows lack.

**Tests.** `TrailersTest.aColumnThatIsOftenEmpty…`.
