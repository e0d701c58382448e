/** Reads and prints SQL values as text and as bytes. */
package winnow.base.value;
