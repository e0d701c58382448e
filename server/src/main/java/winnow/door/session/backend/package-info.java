/** The cluster's list of connections, with their cancelling and their advisory locks. */
package winnow.door.session.backend;
