package winnow.query.read;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * How quickly other nodes have lately done this node's requests. The measure is a node's
 * <i>stretch</i>: the time that its pages took to come, over the processor time that went into
 * them. That is about 1 for any query on a healthy node, and grows with a slow disk, a long queue
 * or a starved processor. Safe from any thread.
 */
final class HolderSpeeds {
  /** A node that is spared is not measured, so it is tried again after this. */
  private static final long REMEMBERED_MILLIS = 10_000;

  /** Shorter waits cost a reader less than leaving the page cache of the rows' home would. */
  private static final long NOTABLE_MILLIS = 400;

  /** Stands for the work around a page, which its statistics leave out. */
  private static final double OVERHEAD_MILLIS = 20;

  private static final int SLOW_FACTOR = 4;

  /** Means in which each page counts as much as all before it. */
  private record Measure(double waitedMillis, double workedMillis, long atMillis) {
    Measure then(Measure next) {
      return next.atMillis - atMillis >= REMEMBERED_MILLIS
          ? next
          : new Measure(
              (waitedMillis + next.waitedMillis) / 2,
              (workedMillis + next.workedMillis) / 2,
              next.atMillis);
    }

    double stretch() {
      return Math.max(1, waitedMillis / (workedMillis + OVERHEAD_MILLIS));
    }

    boolean isSlowerThan(double otherStretch) {
      return waitedMillis >= NOTABLE_MILLIS && stretch() >= SLOW_FACTOR * otherStretch;
    }
  }

  private final LongSupplier clock;
  private final Map<Integer, Measure> measures = new ConcurrentHashMap<>();

  HolderSpeeds(LongSupplier clock) {
    this.clock = clock;
  }

  /** Notes a page, or with no processor time, a wait for one that was given up. */
  void note(int node, long waitedMillis, long cpuMicros) {
    measures.merge(
        node, new Measure(waitedMillis, cpuMicros / 1000.0, clock.getAsLong()), Measure::then);
  }

  /** Whether it is much slower than a healthy node, as all may be. */
  boolean isDelayed(int node) {
    Measure own = measures.get(node);
    return own != null && isRecent(own) && own.isSlowerThan(1);
  }

  /** Whether it is much slower than most others. So when all are slow, none is. */
  boolean isSlow(int node) {
    if (!isDelayed(node)) {
      return false;
    }
    int lead = 0;
    for (Map.Entry<Integer, Measure> other : measures.entrySet()) {
      if (other.getKey() != node && isRecent(other.getValue())) {
        lead += isSlowerThan(node, other.getKey()) ? 1 : -1;
      }
    }
    return lead > 0;
  }

  /** Whether it is much slower than another, which is taken to be healthy until it is measured. */
  boolean isSlowerThan(int node, int other) {
    Measure own = measures.get(node);
    Measure others = measures.get(other);
    return own != null
        && isRecent(own)
        && own.isSlowerThan(others != null && isRecent(others) ? others.stretch() : 1);
  }

  private boolean isRecent(Measure measure) {
    return clock.getAsLong() - measure.atMillis < REMEMBERED_MILLIS;
  }
}
