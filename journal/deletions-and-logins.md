# Constants and deletions in a map, and logins that end

**Spelling.** `venue = 'XLON'` would be the natural constant. But that is a field's name today, and it matches a CSV header `XLON`, since punctuation does not count there. A stored map would
change its meaning unnoticed. Every earlier release refuses an unknown name that begins with `$`, so the new ones are `$const.XLON` and `$deleted`.

**Deletions.** Debezium writes `before`, `after` and then `op`, and files and requests are read as streams.

| Option | Why not, or why |
|---|---|
| Read a message again once it turns out to be a deletion | A stream cannot go back. |
| `id = after.id or before.id` | Each column would need it, and an update that sets a value to NULL would get the old one. |
| **Read `before` into further slots, and take those for a deletion** | No reader of a format changes. Only maps with `$deleted` pay for it. |

The trap is the version. One from the row itself is the same in the deletion as in the last update, so the cancel would lose as a duplicate, and the row would live on. Such a map is refused,
and so is a `where` that would leave deletions out. After the map, a deletion is an ordinary row, so closing, expiry, backups and the past treat it as any other.

**Logins.** `NOLOGIN` and `VALID UNTIL` are checked where every session begins, after the password. PostgreSQL checks the time only if it checks a password. Here it holds without secrets too,
since that is where people try their roles out. A node with a wrong clock lets a role in or keeps it out for that much longer, and no row or answer depends on that.
Both are parts of the role, so backups keep them. An admin cannot set either on itself. Before an upgrade is finalized they are refused, except `CREATE ROLE ... NOLOGIN` without a password, which 0.7.0 took and did not store.
