/** Who has logged in, and what they may do. */
package winnow.door.session.role;
