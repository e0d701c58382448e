# A regular expression's groups took their first choice

**Found by** the developers (models), as a limit. Random expressions against PostgreSQL 15 then showed that the whole match could have the wrong length too.

**How it showed.** `regexp_replace('abc', '(a|ab)(bc|c)', '\1-\2')` gave `a-bc`, not `ab-c`. `(b+)+?b` took the longest match, not the shortest.

**Cause.** The JDK's engine backtracks, and keeps the first way that works. And the preference of the whole was guessed from the text, without parsing it.

**Fix.** `RegexParts` divides an expression into pieces, each with its preference. `Captures` gives each piece its stretch of the match, and asks the JDK
only whether a piece matches a stretch. A row of greedy single characters needs none of this. An octal escape such as `\141`, which the JDK took for
a back reference, is now refused (`RegexEscapesTest`).

**Test.** Two queries in the oracle's `queries.sql`. Of 4,000 random expressions, each on eight texts, 283 differed before and 11 after.

**Cost.** Where there is a choice and groups are read, the time can grow with the square of the match's length. An expression of several hundred groups is
refused as too complex, where matched text is returned. A back reference inside a repeated group is refused with `0A000` if the rounds' first division fails.

## Open

The JDK ends a repetition at its first empty round. So `(^|a){2}` misses `a`, which needs an empty round and then a full one. This explains the differences
that were read, all with a count of two or more over a group that is empty only at an anchor or a look ahead (`RegexRoundsTest`). Refusing such groups would also refuse
`([^,]*(,|$)){3}`, which is common and comes out right. With back references, 19 of 3,805 differed, most inside counted groups; in several PostgreSQL finds no match where there is one.
