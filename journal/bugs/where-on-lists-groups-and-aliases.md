# `where` on a list, a group or a renamed field chose the wrong rows

**Found by** the connectors tester (a model).

**How it showed.** A condition on a Protobuf list left out every row. `54 = 1` kept a two-sided report with the other side's money. A renamed Avro field served only one of its names.

**Cause.** Each declared Protobuf field counted as present. Any one value met a condition. Avro took the first name that was wanted.

**Fix.** Only a plain field counts as present. `FieldValues` notes failed tests too, and refuses a row that has both outcomes, in any format. `FieldNode` joins the nodes of all a field's names.

**Tests.** `MessageFormatsTest.aConditionOnAProtobufList…`, `aConditionThatOnlySome…` and `aRenamedAvroField…`.
