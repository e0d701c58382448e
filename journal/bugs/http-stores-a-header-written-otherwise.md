# HTTP stored a joined file's header if it was written otherwise

**Found by** the tester of the Kafka fixes (a model).

**How it showed.** After `id,buyer,seller`, the lines `"id","seller","buyer"`, `ID,Seller,Buyer` and `id,seller,note` were stored as rows, and the sellers after them as buyers.

**Cause.** [The first fix](http-stores-a-second-header.md) compared only the bytes of the two headers.

**Fix.** A line of two or more values is also refused if each names another column of the table, as it would in a header.

**Test.** `HttpTest.refusesAJoinedHeaderHoweverItIsWritten`.

**Cost.** Quotes no longer let a real row of such names through: it takes `header=false`, or JSON. Each row's first value is looked up among the columns, at a cost that was not measured.
