# `--skip-footer` with `--where` dropped real rows

**Found by** the connectors tester (a model).

**How it showed.** In Avro, Protobuf and a JSON array, the last row that was kept went as the footer. A footer with a field of its own was refused.

**Cause.** The footer was taken off after the conditions and the checks.

**Fix.** `RowsBeforeFooter` holds the last rows back before anything looks at them.

**Tests.** `PartialLoadsTest.randomFiles…` and `aFooterMayHaveFieldsOfItsOwn`.
