# After a join, a uuid was NULL in every row

**Found by** the answers tester (a model). 0.5.0 was right.

**How it showed.** `sum(amount) FILTER (WHERE t.id IS NULL)` above a left join on uuids counted the matched rows too, on tables of three rows.
It took a uuid of the hashed side of which the query asked only `IS NULL`, `IS NOT NULL`, `num_nulls` or `num_nonnulls`.

**Cause.** Two short cuts gave an empty dictionary entry two meanings. `HashJoin` put one in place of values that nobody reads.
`ByDictionary` took an empty uuid for the entry of a NULL row.

**The same mistake elsewhere.** `InlineKey` made empty uuids for keys that are only counted. No reader of those was wrong.

**Fix.** Both take their stand-ins from `Dictionaries.blanks`, whose uuid is a valid one.

**Test.** `JoinedNullsTest`, seen failing. The seeded `CrossingsOracleTest` finds it too, in each of its three runs. With half as many queries, one version of it did not.

**Cost.** A blanked uuid that spills without its dictionary takes 16 bytes.
