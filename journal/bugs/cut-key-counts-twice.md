# A file that was cut inside its last key loaded, and its trade then counted twice

**Found by** a reviewer (a model) of the stated limits.

**How it showed.** A file ended in `12.50,B70`, for `B703`. It loaded, and the whole file then added that trade again.

**Cause.** Only a last amount was checked for a cut.

**Fix.** A load refuses a last line without a line end whose key is shorter than another. HTTP must refuse no batch by chance, so there the key must also begin the one above, and all others have one length.

**What failed.** For HTTP, also refusing a short key after 20 of one length. Random ids of up to nine digits met that in `OrdinaryBatchesTest`.

**What remains.** A load takes a cut in a file's only row, or one that leaves the key as long as the longest. HTTP takes a cut random id, if the sender's own file was cut: the protocol shows any cut on the way.

**Test.** `SameReadingTest.aFileInDoubtStoresNothing`.
