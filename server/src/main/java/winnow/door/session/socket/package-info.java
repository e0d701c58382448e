/** Accepts clients' connections, and moves their bytes. */
package winnow.door.session.socket;
