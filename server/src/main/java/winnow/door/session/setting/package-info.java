/** The variables that SET changes, and the notices that a session sends. */
package winnow.door.session.setting;
