/**
 * What every part stands on: rows and their types, values as text and bytes, the codec, the machine
 * and its links. Nothing here knows of the ledger.
 */
package winnow.base;
