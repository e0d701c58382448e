# A date key dropped the time of day of an array's element or a constant

**Found by** the values tester (a model). 0.4.0 has it for constants.

**How it showed.** Two times of one day became one `date` key through `unnest($1::date[])`, and as constants with no cast in `UNION`, `CASE` or `coalesce`.

**Cause.** `ExactKeys` stops at a cast to date, which drops the time on purpose. But `unnest` and a subscript read their elements with such a cast too, and a constant was a date before the check saw it.

**Fix.** The check goes on to where the array is read. A constant with a time of day keeps its text in the plan, in a form that differs from a written cast. Both are refused with `22000`.

**What is no bug.** `$1::text::date` asks for the day, as `ts::date` does, and is the usual way to load days from a text column. [The manual](../../docs/guide/writing.md) now says so.

**Test.** `InsertCastTest.anArrayParametersDatesAreReadExactlyForAKey` and `onlyACastDropsAConstantsTimeOfDayForAKey`.

**Cost.** PostgreSQL accepts these statements. `coalesce(day, '9999-12-31 23:59:59')` now needs a cast to fill a key.
