/** Measures how projections store, merge and search their groups, without a cluster. */
package winnow.lab.runs;
