package winnow.cluster.ledger;

/**
 * What some neighbouring entries did to the sequence, and when, by the leader's time of day. From
 * one stamp to the next, nothing in them falls.
 *
 * @param firstSeq with {@code endSeq}, the rows that they numbered, which may be none
 * @param watermark as live reads had it at {@code lastMillis}
 * @param joint whether no read may end among the rows, since that could split a statement or a
 *     transaction. They are then of one round.
 */
public record Stamp(
    long firstMillis, long lastMillis, long firstSeq, long endSeq, long watermark, boolean joint) {
  boolean follows(Stamp earlier) {
    return firstMillis >= earlier.lastMillis
        && firstSeq >= earlier.endSeq
        && watermark >= earlier.watermark
        && !equals(earlier);
  }
}
