/** Writes rows to their holders' logs, and has the ledger number them. */
package winnow.rows.ingest;
