# An upgrade rejected old entries, and deleted their logs

**Found by** `OldFactsTest`, before any release had it.

**How it showed.** On the folders of 0.7.0, nodes said that their files "follow from entries that the ledger has lost", lacked logs, and numbered no rows.

**Cause.** A premise's digest is taken of its columns' encoded bytes. These moved to a new record, `OldField`, and the schema script marked its three fields as `since 3`, as it does every new line.
Below that level encoding them fails with `55000`. Inside an entry, that counts as the entry's rejection, so a replay gave another state than the one that had been committed.

**Fix.** The fields wait for no level. `SchemaTest` followed the release's numbers into the new record, but did not compare the levels of lines that both have. Now it does.

**The hazard behind it.** A level's refusal inside an entry could not be told from the entry's own. Now `History` applies entries within `ClusterLevel.applying`, where the refusal is no coded error.
So nothing takes it for a rejection, and the node stops before that entry, as it does at an unknown command. Other failures to encode never were coded. `HistoryTest` shows it.

Testing for `55000` where entries are applied would not do: commands reject with that code too, and a numbering entry catches its commit's errors itself.
No released entry changes its effect. Entries of 0.7.0 encode only columns and 0.5.0's views, in which nothing waited for a level.
