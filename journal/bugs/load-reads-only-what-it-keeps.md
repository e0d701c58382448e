# What a load left out changed how it read the rest

**Found by** the connectors tester (a model).

**How it showed.** With `--where ccy=JPY`, `250.000` became 250, since only a row in euros had a decimal comma. A second header with other columns was left out as a row. A trailer with the sum of all rows was stored.

**Cause.** `where` and the map ran inside the readers, so each check saw only what they passed on. `--skip-footer 0` excused every row on the last row's line.

**Fix.** `WholeFiles` first reads all rows and fields, for the decimal mark and for totals. A skipped field has no type, and another file may have another writer, so their commas only forbid assuming a point. `OtherHeaders` runs before `where`, and also finds a reordered header in a table of only text.

**Tests.** `PartialLoadsTest`, which draws files in six formats under random maps, conditions and footers.

**Cost.** A load that leaves anything out reads its files once more, on one thread. Checking a million mapped rows on three cores took 3.7 s for 2.4 s as CSV, and 3.8 s for 2.7 s as JSON (one run each).
