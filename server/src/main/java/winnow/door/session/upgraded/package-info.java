/**
 * The facts that tables from before an upgrade lack. Only the operation that needs one is refused,
 * until an admin states it as an option of the table.
 */
package winnow.door.session.upgraded;
