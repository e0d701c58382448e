# Reports over cold rows ended a small node

**Found by** a tester of cold rows (a model).

**How it showed.** 64 readers asked for the greatest values of 24 text columns, over 100,000 cold rows. A node of `256m` ended within 4 s. With the same segment on its disk, it answered all.

**Cause.** Each attempt of a cold read made a whole segment of its stub, with readers of its own. So each decoded the columns' indexes and dictionaries for itself, and nothing counted them. Readers of a local segment share theirs.

**Fix.** What is decoded of a column now lies apart from the reader that fetches its bytes, in a `DecodedColumn`. A stub keeps those for all its cold reads, and they count among the open segments.
They are not the stub's own columns, which must go on refusing what has expired.

**Test.** `SegmentTest.readersOfAStubsColdRows…`.
