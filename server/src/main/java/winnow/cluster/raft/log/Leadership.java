package winnow.cluster.raft.log;

/**
 * One unbroken leadership of one process.
 *
 * @param id random
 * @param follows where the history ended when this leadership began
 */
public record Leadership(long id, long term, Lineage.Tip follows) {}
