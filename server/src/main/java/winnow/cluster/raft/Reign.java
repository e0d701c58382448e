package winnow.cluster.raft;

/**
 * One unbroken leadership of one process.
 *
 * @param id random
 * @param follows where the history ended when this reign began
 */
record Reign(long id, long term, Lineage.Tip follows) {}
