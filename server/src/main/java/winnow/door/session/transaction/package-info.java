/** Collects a transaction's rows and changes to the catalog, and commits them as one. */
package winnow.door.session.transaction;
