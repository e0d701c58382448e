# A file that was cut inside its last key loaded, and its trade then counted twice

**Found by** a reviewer (a model) of the stated limits.

**How it showed.** A file ended in `12.50,B70`, for `B703`. It loaded, and the whole file then added that trade again.

**Cause.** Only a last amount was checked for a cut.

**Fix.** A load refuses a last line without a line end whose key is shorter than another. HTTP must not stop feeds by chance, so there all other keys must have one length, and either be 64 or more, or the last must begin the one above.

**What failed.** For HTTP, 20 keys of one length: random ids of up to nine digits met that in `OrdinaryBatchesTest`. And only a key that begins the one above: a tester (a model) stored a cut UUID after 999 whole ones.

**The same elsewhere.** That tester also stored `2026-01-3` as 3 January, and a time that had lost its offset. A last time that is shorter than all others is refused too, unless it ends with its zone, as Java writes `14:31Z` on the full minute. A cut inside its fraction of a second still passes.

**Cost.** A feed that ends its lines with the key, and leaves out the last line end, is refused if just the last of 65 or more keys is short. For such ids that is one batch of 65 in about 8,000. A line end mends it for good.

**What remains.** A load takes a cut in a file's only row, or one that leaves the key as long as the longest. HTTP takes a cut random id in a short body, if the sender's own file was cut: the protocol shows any cut on the way.

**Test.** `SameReadingTest.aFileInDoubtStoresNothing` and `aFileOfRandomKeys…`.
