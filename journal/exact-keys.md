# Keys are read exactly

**Problem.** Values were read as PostgreSQL reads them: rounded to the column's scale or to microseconds, with an offset or a
time of day dropped. PostgreSQL then reports a key clash. Here a clash is a resend, so `1.001` and `1.002` became one key and a
unique row was silently excluded.

| Option | Against it |
|---|---|
| Refuse every lossy value, in any column | Breaks feeds that rely on PostgreSQL's rounding of prices |
| Keep the text as sent, and judge by that | `1.5` and `1.50` would be two winners with one key |
| Refuse lossy values in key columns only (chosen) | None found. The checks sit on the readers' slow paths, and in one branch of the fast one for times. |

Other spellings of the same value stay accepted: trailing zeros, the padding of a `char`, `24:00`, a UUID's case.

**Offsets.** Refusing every offset in a `timestamp` or `date` key would break JDBC, whose `setTimestamp` and `setDate` always add
the session's. Accepting both that one and `Z` would merge `09:00+01` with `09:00Z`. So exactly one is accepted: the session
zone's, at a local time that its clocks show once. Two sessions in different zones can still send one wall-clock time with two
offsets. That is what such a column means.

**JSON.** Jackson decodes overlong and surrogate byte sequences, so `C1 81` became `A`. A strict decoder in front of it fails a
whole buffer early and loses the line, so `Utf8Stream` hands on everything before the fault first.

**Leading zeros.** `007` and `7` are one number, and COPY takes both, as PostgreSQL does. In a file they may be two identifiers.

| Option for `winnow load` | Against it |
|---|---|
| Refuse a key column in which a padded value is longer than another value (built first) | It saw only one load. A file of `7` and a later one of `007` merged. |
| Refuse padding only in a table that a load made | The catalog would have to remember it, and a table made from the printed proposal would slip through. |
| Make every guessed key text | `WHERE id = 7` and joins with numbers would fail, and existing tables stay exposed. |
| Refuse each padded key by itself (chosen) | Fixed-width files need `--keys-are-numbers`. |

A plus sign (telephone numbers) and an exponent (`12E3` as a code) are treated alike.
