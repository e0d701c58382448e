# `load`, `export` and `restore --table` failed on nodes of c6ed313f

**Found by** a tester of the operator's tools (a model), during a rolling upgrade. No release had it.

**Cause.** The commands took one column of `sys.columns` as proof of another, and c6ed313f has only the first.

**Fix.** Each is sought by its own name.

**Test.** `ListedColumnsTest`.
