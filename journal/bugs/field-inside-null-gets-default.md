# A field inside a null got its column's default

**Found by** a tester (a model).

**How it showed.** With the map `fee = cash.fee`, `{"cash": null}` stored the default of `fee`. The same row from Parquet stored NULL, as the manual says.

**Cause.** A null filled only the slots of its own field, so those inside it counted as missing.

**Fix.** `FieldValues` notes the mapped fields inside a null. A deletion of Debezium's is unchanged, since it takes its values from `before`.

**Test.** A case of `ChangedColumnsMessagesTest`.
