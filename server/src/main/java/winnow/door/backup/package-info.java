/** The nodes' part in a backup and a restore: one cut of the catalog, and rows in packed parts. */
package winnow.door.backup;
