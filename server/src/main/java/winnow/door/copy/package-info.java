/** Reads and writes rows in COPY's forms: text, CSV and binary. */
package winnow.door.copy;
