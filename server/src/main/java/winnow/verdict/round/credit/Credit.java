package winnow.verdict.round.credit;

import java.util.ArrayDeque;

/**
 * How many keys may await their verdicts: as many as were just judged in the time that is aimed at.
 * So it widens while verdicts come sooner than that, and narrows while they come later.
 */
final class Credit {
  private record Mark(long judged, long atMillis) {}

  private final ArrayDeque<Mark> recent = new ArrayDeque<>();

  /**
   * @param judged a count of the keys that have had their verdicts, which never falls
   */
  long keys(long judged, long nowMillis, long leastKeys, Terms terms) {
    long aimMillis = terms.aimMillis();
    // The count moves in steps, so the rate is taken over twice the time, and from one step before.
    Mark from = recent.isEmpty() ? new Mark(judged, nowMillis) : recent.remove();
    while (!recent.isEmpty() && nowMillis - recent.getFirst().atMillis >= 2 * aimMillis) {
      from = recent.remove();
    }
    recent.addFirst(from);
    if (recent.getLast().atMillis < nowMillis) {
      recent.add(new Mark(judged, nowMillis));
    }
    // A restore moves the count by more than a product could hold.
    double share = (double) aimMillis / Math.max(aimMillis, nowMillis - from.atMillis);
    return Math.clamp((long) ((judged - from.judged) * share), leastKeys, terms.mostRows());
  }
}
