package winnow.query.projection;

import java.util.PriorityQueue;

/** The highest few of the scores that it is given. */
final class HighestScores {
  private final int count;
  private final PriorityQueue<Long> highest = new PriorityQueue<>();
  private long least = TopOrder.NO_GROUP + 1;

  HighestScores(int count) {
    this.count = count;
  }

  /** For the same scores anew. It knows what the last will reach. */
  HighestScores emptied() {
    HighestScores empty = new HighestScores(count);
    empty.least = least;
    return empty;
  }

  void add(long score) {
    if (score > least) {
      highest.add(score);
      if (highest.size() > count) {
        highest.remove();
      }
      least = highest.size() == count ? highest.element() : least;
    }
  }

  /** The last of them, or the lowest score while they are too few. */
  long least() {
    return least;
  }
}
