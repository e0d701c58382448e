# Base64 was stored as digits after a restart, and one bad message had good ones rejected

**Found by** a tester (a model), and by the reader (a model) who listed the known bugs.

**How it showed.** A subscription that had rejected `"2093"`, which was -24044.89, stored it as 2093.00 after a restart. Another rejected 1,000 good account numbers after one `"None"`.

**Cause.** Digits were [believed until a column showed Base64](base64-decimal-stored-as-digits.md). So forgetting was unsafe, and any word of four letters was evidence.

**Fix.** The burden is reversed. A column with decimals takes such digits only after a number that cannot be Base64, or with `decimal_strings`. Forgetting then only refuses.
A column of whole numbers keeps no state. It takes three different values that are only Base64 to undo what a column has shown, as when a connector's settings change.

**What the fix missed.** A rejected message counted as proof, as a later tester (a model) showed. Now only input that is read to its end does.

**Not chosen.** Letting any column show it: a connector's text column can hold `"12.50"` beside its Base64. Having a subscription wait: one message would block all others.

**Cost.** A sender whose amounts are all like `"1500"` must give the option once. After a restart, a subscription without it rejects such messages until another comes, and `RETRY REJECTED` then stores them.

**Tests.** `QuotedMessagesTest`, and `MessageFormatsTest.aNumberThatCouldBeBase64…`.
