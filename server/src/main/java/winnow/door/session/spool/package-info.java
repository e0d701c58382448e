/** Keeps a transaction's rows on disk until it commits. */
package winnow.door.session.spool;
