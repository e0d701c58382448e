# A role without rights found other members' tables, columns and roles

**Found by** the clients tester and the positions tester (models).

**How it showed.** `sys.table_options` named every table with an option, and its version column. `pg_stat_activity` named every connected role.

**Cause.** A listing got the whole catalog unless its name was in a list, and `table_options` was not. Another role's activity kept its user and application.

**Fix.** A listing gets only its user's part of the catalog unless it declares itself public. An activity is named only to those who may see its role.

**Test.** `RightsTest.noListingNamesWhatARoleMayNotSee` reads every system table that the node has.

**Cost.** `sys.table_options`, `sys.privileges` and `sys.view_reads` are now read as of the statement's arrival, like the other definitions, and so need a majority.
