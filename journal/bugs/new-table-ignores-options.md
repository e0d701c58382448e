# `load --key` ignored the options for reading

**Found by** a tester (a model).

**How it showed.** With `--decimal-mark , --date-order dmy`, prices and dates became text. The highest price was `9,50`, and a resend as `2026-01-13` counted twice.

**Cause.** `TableProposal` matched the raw values against ISO's forms.

**Fix.** It first restates them by those two options. `--time-zone` makes a `timestamptz`, and `--keys-are-numbers` a key of numbers.
`--epoch` is refused, since an id of 1767312000 looks like a time.

**Test.** `FileReadingTest.aMadeTableFitsTheValues…`.
