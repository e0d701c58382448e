package winnow.verdict.round;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand.Length;

/** Durable rows that wait for their numbers, and the fair choice of those in the next round. */
final class Intake {
  /** The extent that was served longest ago comes first. */
  private final Map<Long, Report.Durable> waiting = new LinkedHashMap<>();

  void add(Report.Durable report, LedgerState state) {
    if (!report.isSettled(state)) {
      Extent extent = state.extents().unfrozen().get(report.extent());
      int numbered = extent == null ? 0 : extent.rows();
      waiting.merge(report.extent(), report, (old, next) -> old.merge(next, numbered));
    }
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void clear() {
    waiting.clear();
  }

  /**
   * Shares the allowance out equally, and what small extents leave goes to large ones. It may be
   * exceeded by one statement, or a statement larger than the allowance would wait for ever.
   */
  List<Length> choose(LedgerState state, long allowanceRows) {
    waiting.values().removeIf(report -> report.isSettled(state));
    Map<Long, Integer> chosen = new LinkedHashMap<>();
    long left = allowanceRows;
    for (boolean equalShares : new boolean[] {true, false}) {
      int unserved = waiting.size();
      for (Report.Durable report : waiting.values()) {
        Extent extent = state.extents().unfrozen().get(report.extent());
        long share = equalShares ? left / unserved-- : left;
        if (extent != null && left > 0) {
          int from = chosen.getOrDefault(extent.id(), extent.rows());
          int to = from;
          for (int boundary : report.boundaries()) {
            if (boundary > to && (boundary - from <= share || to == extent.rows())) {
              to = boundary;
            }
          }
          chosen.put(extent.id(), to);
          left -= to - from;
        }
      }
    }
    List<Length> lengths = new ArrayList<>();
    chosen.forEach(
        (extent, rows) -> {
          lengths.add(new Length(extent, rows));
          waiting.put(extent, waiting.remove(extent));
        });
    return lengths;
  }
}
