# Protobuf was read otherwise than its own tools read it

**Found by** the connectors tester (a model), the tester of leads (a model) and a review (by a model).

**How it showed.** Field `010` was field 10, escaped defaults were garbled, and a nested type after a map was read as the next type. A Timestamp in two parts lost its seconds, and -1 in five bytes was 4294967295. Schemas with most of Google's common types were refused.

**Cause.** Wire's parser differs from protoc. Merging, and four of the common types, were written by hand.

**Fix.** `ProtoText` respells what Wire misreads, and Protobuf's library undoes escapes, merges repeated fields and supplies the types. A type's place, or an `int32`, that has two readings is refused.

**Tests.** `MessageFormatsTest.protobufIsReadAsItsOwnTools…`, `FieldsPageTest.aNestedTypeAfterAMap…`. None of Confluent's serializers ran.

**Not chosen.** Cutting an `int32` to 32 bits, as the library does, would change the amounts of a sender that has widened it.

**Cost.** One more library, of 2.9 MB.
