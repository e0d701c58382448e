# A frame's offset from an outer query was called invalid

**Found by** the joins tester (a model).

**How it showed.** `ROWS w.days PRECEDING` in a lateral subquery gave `42P10`. PostgreSQL runs it.

**Cause.** The binder refused any column there, and not only those of the window's own query.

**Fix.** Winnow still lacks this, and now says so with `0A000`, as for all that it lacks.

**Test.** `RareValuesTest`, seen failing. **Cost.** None.
