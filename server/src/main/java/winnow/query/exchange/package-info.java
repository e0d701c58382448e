/** Shuffles rows between nodes, for the operators that are too large for one. */
package winnow.query.exchange;
