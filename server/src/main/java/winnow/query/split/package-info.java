/** Splits a plan into fragments for the holders and the rest for the coordinator. */
package winnow.query.split;
