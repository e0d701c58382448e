# A body without line ends was acknowledged as a header

**Found by** the tester of the clients (a model), as a lead.

**How it showed.** `curl -d @file` removes line ends. With `header=true` the whole file was the header, and the answer was 200 with 0 rows.

**Cause.** That option passes over names that it does not know.

**Fix.** Over HTTP, a header without a line end may hold only names of columns.

**Not chosen.** Counting its values would miss a table of one column, and refuse a title in the header's place.

**Cost.** An empty file whose header has other names needs a line end.

**Test.** `HttpTest.aBodyThatLostItsLineEnds…` failed before.
