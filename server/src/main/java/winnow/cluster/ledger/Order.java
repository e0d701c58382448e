package winnow.cluster.ledger;

import java.util.List;
import org.pcollections.TreePMap;

/**
 * The sequence, and how far it is judged.
 *
 * @param numbered the number that the next row gets
 * @param watermark every row numbered below it has its verdict
 * @param excluded losers below the watermark, over all tables ever created
 * @param uncovered the rounds from the watermark to {@code numbered}, oldest first
 * @param doubted by table id, the first sequence number whose committed verdict was outvoted; reads
 *     of that table above it are refused
 */
public record Order(
    long numbered,
    long watermark,
    long excluded,
    long nextRound,
    List<Round> uncovered,
    TreePMap<Long, Long> doubted) {
  static final Order EMPTY = new Order(0, 0, 0, 0, List.of(), TreePMap.empty());

  /** The round that the watermark waits for, or would wait for next. */
  public long firstUncoveredRound() {
    return nextRound - uncovered.size();
  }
}
