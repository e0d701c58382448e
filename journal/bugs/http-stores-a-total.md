# HTTP stored a line of totals that `winnow load` refuses

**How it showed.** `TOTAL,,200.00` after trades of 70.00 and 130.00 got status 200, and the sum was 400.00.

**Cause.** The search for trailers lived in the command. HTTP had COPY's reader with a few checks added one by one.

**Fix.** The search moved to `door/doubt`, and HTTP feeds it each row as it is split. A body is one statement, so a refusal at its end stores nothing.
Sending the same bytes both ways showed three more values that only HTTP stored: a bare `\N`, `1.23457E+11`, and escapes in a `bytea`. It refuses those too.
It also refused ordinary files that a load takes: other delimiters, names such as `Trade ID`, empty rows and a delimiter at the end of each row. Those now load.

**Not chosen.** Running the whole command's reader in the node. It reads a file up to three times, and holds 10,000 rows as strings, for each upload.

**JSON** is refused only for a row that is both odd and the others' sum. Its bodies are mostly batches that a feed cuts anywhere, and the weaker signs, such as a word for a key at the edge, would stop such a feed by chance.

**Cost.** A feed of CSV can be stopped in that way, until it says `all_rows=true`, which 0.7.0 does not know.
A million rows of five columns in one request to one node on four cores took 1.2 to 1.4 s as CSV (0.5 to 0.7 s in 0.7.0), 1.0 to 1.1 s without a header (0.3 to 0.4 s), and 1.3 to 1.7 s as JSON (1.0 to 1.2 s). The search then ran on the request's thread.
It now looks at batches on up to three others, and weighs rows one by one only where a load does. In turn, a warm node took 1.3 to 1.4 s before, 0.74 s after, and 0.6 s in 0.7.0.
One other thread for the whole search reached only 1.0 s, since the search costs twice as much as the splitting. JSON is as it was.

**Since replaced** by [a word in the key](../totals-by-a-word.md).

**Test.** `SameReadingTest` sends each file both ways.
