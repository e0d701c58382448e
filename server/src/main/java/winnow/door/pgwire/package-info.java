/** The PostgreSQL protocol. */
package winnow.door.pgwire;
