package winnow.verdict.round;

import java.util.HashMap;
import java.util.Map;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;

/** How far each copy of each key shard has judged. */
final class CopyProgress {
  /** A copy that has not answered for this long is not waited for. */
  private static final long LIVE_MILLIS = 300;

  private record Copy(int node, long hashFrom) {}

  private record Mark(long endSeq, long atMillis) {}

  private final Map<Copy, Mark> marks = new HashMap<>();
  private long mapVersion;

  void record(Report.Verdict verdict, long endSeq, long nowMillis) {
    marks.merge(
        new Copy(verdict.node(), verdict.hashFrom()),
        new Mark(endSeq, nowMillis),
        (old, next) -> next.endSeq > old.endSeq ? next : old);
  }

  /**
   * The lowest position of any range's second-fastest live copy. Copies below {@code floorSeq} are
   * catching up, and do not count.
   */
  long secondFastest(LedgerState state, long floorSeq, long nowMillis, long paceMillis) {
    long liveSince = nowMillis - LIVE_MILLIS - 2 * paceMillis;
    if (mapVersion != state.keyMap().version()) {
      mapVersion = state.keyMap().version();
      marks.values().removeIf(mark -> mark.atMillis < liveSince);
    }
    long lowest = Long.MAX_VALUE;
    for (KeyMap.Range range : state.keyMap().ranges()) {
      long first = -1;
      long second = -1;
      for (int node : range.copies()) {
        Mark mark = marks.get(new Copy(node, range.from()));
        if (mark != null && mark.atMillis >= liveSince && mark.endSeq >= floorSeq) {
          second = Math.max(second, Math.min(first, mark.endSeq));
          first = Math.max(first, mark.endSeq);
        }
      }
      if (second >= 0) {
        lowest = Math.min(lowest, second);
      }
    }
    return lowest;
  }
}
