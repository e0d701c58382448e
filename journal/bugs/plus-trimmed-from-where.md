# `where=grade=A+` in a URL kept `A` and left out `A+`

**Found by** the tester of the clients (a model), as a lead.

**Cause.** A plus in a query string is a space, and the spaces around a value are trimmed.

**Fix.** A plus after a value is refused, and so is one before it, unless there is also a space before the `=`.

**Not chosen.** Taking every plus as itself would break the many clients that write spaces so. Inside a value or in quotes it is therefore still a space.

**Cost.** Such a client must write `a = b, c = d` or `a=b,c=d`, and not `a= b ,c=d`.

**Test.** `HttpTest.aPlusIsNotTrimmed…` failed before.
