# Over HTTP, `header=true` put values into other columns than the header named

**Found by** the tester of the ways in (a model).

**How it showed.** With the header `account,trade_id,amount`, three trades became one row under the account as its key. With that option or `quoting=backslash`, a second header was stored as a row.

**Cause.** `header=true` is COPY's, which passes over the first line. The check for later headers told HTTP from COPY by the quoting.

**Fix.** An upload always has its headers checked. One that goes by position is refused if it names a column in another column's place.

**Not chosen.** Going by the names under `header=true`: that would refuse the files whose headers have other words, for which the option is meant.

**Test.** `HttpTest.noOptionHidesAHeaderThatDisagrees`, seen failing. **Cost.** Those uploads are refused.
