package winnow.cluster.ledger;

/**
 * What some neighbouring entries did to the sequence, and when, by the leader's time of day. From
 * one stamp to the next, nothing in them falls.
 *
 * @param firstSeq with {@code endSeq}, the rows that they numbered, which may be none
 * @param watermark as the last of them left it
 * @param joint whether the rows are one round with {@link OrderCommand.Joint whole transactions},
 *     which no read may end inside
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
