# A read committed the rows before it in its query string

**Found by** the developers (models), who had documented it as a limit. The error from a subquery among VALUES was found by a tester (a model).

**How it showed.** `INSERT INTO t ...; TABLE t; SELECT 1/0` kept its row. So did strings whose read never looked at the rows: one that was refused for
lack of a right, an `INSERT ... SELECT` with a missing or too narrow target, and one with `winnow.as_of`. And
`INSERT INTO t ...; INSERT INTO t VALUES ((SELECT max(k) + 1 FROM t))` got `0A000`, against the manual.

**Cause.** Only committed rows have verdicts, so such a read commits first. It did so before its own checks. A subquery among VALUES runs in the middle of its
statement, where nothing may be committed.

**Fix.** Those checks come first, and a read of the past commits nothing. An INSERT with subqueries looks at them before its first row.

The tester of the transaction fixes (a model) then found that a look-up in the catalog, and a plain `EXPLAIN`, committed too. A query without tables now commits only if it shows
the watermark or a row's time.

**Tests.** `QueryStringsTest`.

**Cost.** An `INSERT ... VALUES` behind other rows of its query string is scanned once more for subqueries.

## A read that does show the rows

Up to 0.5.0 it committed them, and a later failure kept them with no more than a warning.
A read can do only one of these:

| Way | Against it |
|---|---|
| Show the rows uncommitted | Another feed can win their keys before the commit, so a winner would change after it was returned. |
| Leave them out | A silent wrong answer. |
| Be refused, as in a block | It is sound, but breaks `psql -c "INSERT ...; SELECT ..."`, set-up scripts and pipelines that follow the manual, all of which succeed as a rule. |
| Be refused only if a write follows | A pipeline's later statements are not known yet, and `INSERT INTO b SELECT ... FROM a` after filling `a` would break. |
| Show them uncommitted, and commit only if no other row has taken their keys | That is known only after they are numbered and judged, when they cannot be taken back. Failing whenever the table has had any row would fail every live table. |
| Put the read off until the string has been committed | It covers no `INSERT ... SELECT`, no read that fails itself, and no pipeline whose client waits for the answer. |
| Commit first | This bug. |
| **Commit first only as a string's last statement, and be refused before that** | It breaks scripts that read midway, which need a `COMMIT` or `winnow.atomic = off`. `psql -c "INSERT ...; SELECT ..."` still works. |

Up to 0.6.0, a read in a pipeline [still committed first](pipeline-keeps-its-first-rows.md). A pipeline's client can have the read's answer before it sends the statement that fails.
That answer has returned the row as its key's winner, and a winner never changes once returned, so the row must stay. Only a refusal of the read avoids that.
So wherever rows stay, as there or after a last read that fails, the error's own message says so: drivers drop warnings.
`QueryStringsTest` has each case.
