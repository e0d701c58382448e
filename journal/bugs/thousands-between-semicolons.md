# HTTP and Kafka stored `250.000` between semicolons as 250

**Found by** a tester (a model), as a lead for HTTP. Subscriptions had the same gap.

**Cause.** Only `winnow load` took semicolons for a sign of decimal commas. A number with a comma was refused, but whole thousands passed.

**Fix.** `DecimalMarks` now tells every way in what a number shows. `PointCheck` refuses a body or a batch of messages at its end, unless some number can only have a decimal point. `decimal_mark` settles it.

**Not chosen.** Refusing each such value by itself would refuse `12.125` beside `12.5`, which a load takes.

**Cost.** A feed with semicolons and three decimals needs the option. A consumer forgets the mark when it starts anew, so without the option it can reject such a message until it has seen another. Subscriptions check only once the upgrade is finalized.
Unlike a load, they do not look at skipped fields or left-out rows.

**Tests.** `HttpTest.refusesAPointBetweenSemicolons…` and `SemicolonMessagesTest`.

**A gap in the fix.** The tester of the operator's fixes (a model) showed that a rejected message, `total;31.12`, settled the mark for later ones. Now only input that was read to its end does. `SemicolonMessagesTest` failed before.

**A second gap,** a lead of the same tester. `001.000` passed for a number that can only have a decimal point, since no first group of thousands could begin with a zero. It was stored as 1, and a later `250.000` as 250, by `winnow load` too. `001,000` showed a comma in the same way.
Now zeros may pad that group, and only a lone one, as in `0.250`, shows the mark. A file whose numbers are all padded, below 1,000 and with three decimals can now need the option.
`zerosInFrontShowNoDecimalMark`, in `SemicolonMessagesTest` and `PartialLoadsTest`, failed before.
