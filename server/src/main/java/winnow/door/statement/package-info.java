/** Hands each kind of statement to the code that prepares it. */
package winnow.door.statement;
