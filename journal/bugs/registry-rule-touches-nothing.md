# Messages were rejected for a registry's rule that touches nothing, or a schema that need not be read

**Found by** two testers (models).

**How it showed.** A company-wide rule to encrypt fields with the tag `PII` had plain messages rejected whose schema has no such field. So did rules that are enabled nowhere.
With `format json`, messages were rejected for a schema that was very long, or whose references the registry did not show.

**Cause.** `SchemaRegistry` ignored a rule's `tags` and the set's `enableAt`. It fetched every reference, although JSON needs only the rules.

**Fix.** A rule for fields is passed over if none of its tags occurs anywhere in the schema, its references or their metadata. That is a search of the text, so it errs towards rejecting.
For JSON, references are fetched only for such a rule.

**Test.** `KafkaMessagesTest.aRuleOrAReferenceThatChangesNoValue…`, against a stand-in for the registry.
