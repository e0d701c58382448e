/**
 * Decides which projections the cluster keeps unasked. Each node counts the shapes of the
 * aggregates that it is asked for ({@link winnow.query.projection.learn.Learning}), and the
 * ledger's leader adds the counts up, learns what pays and forgets what does not. No answer depends
 * on anything here.
 */
package winnow.query.projection.learn;
