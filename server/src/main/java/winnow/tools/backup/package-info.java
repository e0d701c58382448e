/** Makes and restores backups, through a cluster's SQL port. */
package winnow.tools.backup;
