# R's row names shifted a file's columns

**Found by** the tester of the clients (a model), as a lead.

**How it showed.** `write.table` begins each row with its number, and leaves that column out of the header. With `na = ""` and an empty last column, `winnow load` stored the numbers as the first column, and each value in the next one's place.

**Cause.** Rows with one more value, an empty one, were taken to end with the delimiter.

**Fix.** They are refused if the header has quotes and each begins with a whole number in quotes, as R writes by default.

**The limit.** Row names that are words, or have no quotes. `1,T1,` under `k,v` is also what programs write that end each row with the delimiter, and those files must load.

**Cost.** Such a program's file with quoted numbers in front needs the delimiter after its header too.

**Tests.** `FileReadingTest.theRowNumbersOfR…` failed before. `rowNamesWithoutQuotes…` holds the limit, which docs/guide/files.md states.
