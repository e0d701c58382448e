# One reader of delimited text

**Problem.** There were three: COPY's splitter, FastCSV in `winnow load`, and a shortcut beside FastCSV. They disagreed. Over
HTTP, COPY's rule that a quote opens anywhere made one row of three with inch marks. FastCSV refused `"Red" bond` between tabs,
and let a stray quote take in the rows after it.

| Option | Against it |
|---|---|
| FastCSV everywhere | It makes characters and strings, which COPY's path cannot afford, and lacks PostgreSQL's quoting and text format |
| Send files to COPY unread | Loses the checks of money and dates, and pieces need to know where rows end |
| One scanner with a quoting rule (chosen) | Our own code, about 350 lines. COPY keeps its 64-byte scan for usual rows, and a random test compares the two. |

Loading 4 million rows of five columns into one node on a busy machine, two runs each, in seconds: 5.6 and 4.1 (client CPU 5.1 and
6.0), against 5.3 and 4.1 (5.5 and 4.6) with 0.3.0's command. The noise is larger than the difference.

**Tabs.** Three dialects share them: no quoting, CSV's quoting, and backslashes. Choosing one by the media type or by the first
lines misreads the others silently, and always asking would stop nearly every file for nothing. So each value is taken if the
dialects agree or only one makes sense, and refused otherwise. Commas are left out of this: `"12 High St, Flat 2\nLondon, UK"`
looks like two joined rows and is ordinary CSV.

**Export, then load.** The loader passed over blank lines and repeated headers without asking whether they could be rows. Now it
asks the table. The export quotes what is still in doubt, from the same list (`Doubts`). A random test of awkward texts then found a
row equal to the header, whose quotes were refused as needless between tabs. Hence a line that is all in quotes counts as quoted.

195 variants of three small files gave no silent misread in `load`. Of 144 over HTTP one did, a space after each comma, which is
now refused.
