# `13.700` was stored as 13.70 in a column of two decimals

**Found by** a reviewer (a model) of the stated limits.

**How it showed.** Amounts of 1,250 and 13,700, with points between thousands, became 1.25 and 13.70, by `winnow load` and HTTP. In JSON strings they did so even beside `"980"`.

**Cause.** The limit's proof was an export of `numeric(10,3)`, but no export of a column of two decimals has three. JSON's strings had no check.

**Fix.** One `PointCheck` serves loads, HTTP and subscriptions. It refuses such a number for a column of under three decimals, until another shows the mark. A JSON number without quotes always has a point, and shows nothing about the texts. At first a load mixed the two, as a tester (a model) found.

**Kept ordinary.** With `round`, the user has said that values have more decimals, so only one that ends in 0 is doubted. In JSON, `"1.125"` beside `"2"` is what a writer gives that trims zeros, so only `"1.250"` is doubted there.
Both can still store thousands as decimals, if no value ends in 0.

**Tests.** `SameReadingTest` and `QuotedMessagesTest`.
