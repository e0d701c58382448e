/** The ways in for clients, and the sessions that they share. */
package winnow.door;
