# Open: two everyday regular expressions take over 10 s on a few kB

**Found by** the tester of the SQL fixes (a model).

**How it shows.** `regexp_match(repeat('word ', 120) || 'x', '^(.*?) (.*?) (.*)$')`, in 0.4.0 too. And `regexp_replace` with `([^,]+)(,\1)+` on 3 kB, which took 0.02 s in 0.4.0.

**Causes**, by reading. `Regexes.findBest` tries every end of a lazy match, though one that ends in `$` has only one. `Captures.cut` tries every end for each round of a back reference, though its text is known.

There is no fix or test yet.
