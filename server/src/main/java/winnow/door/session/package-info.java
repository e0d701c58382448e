/** One client's conversation, whatever protocol carries it: its portals, reads and writes. */
package winnow.door.session;
