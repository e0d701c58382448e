# A pipe that was cut inside its last number stored the shortened amount

**Found by** a model, as a lead.

**How it showed.** CSV that ended with `3,1` instead of `3,12` passed `winnow load`. The short row won its key, so loading again did not mend it.

**Cause.** A pipe ends in the same way whether its writer finished or died, and a last line needed no line end.

**Fix.** Uncompressed delimited text from a pipe must end with a line end, unless `--skip-footer` is given. At first `--all-rows` did as well, but the tester of the feed fixes (a model) noted that feeds give that for other doubts. JSON and compressed text show a cut by themselves.

**Regular files and HTTP** had the same fault: `B3,12` for `B3,1250.75`. The pipe's rule would refuse what RFC 4180 allows and many editors write. So they are refused only if the last amount is empty or has fewer decimals than all others (`LastValues`, `SameReadingTest`).

**What the bytes cannot tell.** A cut between lines, which stores only right rows, and which `--expect-rows` finds. And a regular file that is cut inside a text or a whole number.

**Cost.** A pipe from `printf`, or from `cat` of such a file, needs `--skip-footer 0`.

**Test.** `LakeFilesTest.aPipeThatEndsInsideALineIsInDoubt`.
