package winnow.query.read;

import com.google.common.collect.Iterables;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The line of a holder's reads whose scans were slow when no thread could stand aside for them.
 * Their coordinators keep asking, and a few at a time get a turn that may always stand aside. So
 * they hold nothing here while they wait, and each gives up a batch only once. Safe from any
 * thread.
 */
final class SlowReads {
  /** How soon a coordinator asks again. */
  static final long PAUSE_MILLIS = 100;

  /** A read that has not asked for so long has lost its place in the line. */
  private static final long ABSENT_MILLIS = 10 * PAUSE_MILLIS;

  private static final long REMEMBERED_MILLIS = 2 * ScanCoordinator.CALL_TIMEOUT_MILLIS;

  private final LongSupplier clock;
  private final int mostTurns;

  /** When each was last heard of, the earliest first. */
  private final Map<Long, Long> slow = new LinkedHashMap<>();

  /** The same, in the order in which they began to wait. */
  private final Map<Long, Long> line = new LinkedHashMap<>();

  private int turns;

  SlowReads(LongSupplier clock, int mostTurns) {
    this.clock = clock;
    this.mostTurns = mostTurns;
  }

  /** What tells a coordinator to ask again. */
  static WinnowException noPlace() {
    return new WinnowException(
        SqlState.CROWDED, "too many slow scans are running at once", "Try again later.");
  }

  static boolean isNoPlace(WinnowException failure) {
    return failure.state().equals(SqlState.CROWDED);
  }

  synchronized void add(long read) {
    slow.remove(read);
    slow.put(read, clock.getAsLong());
  }

  /**
   * Whether the read is among them. Its turn has then come, and must {@link #leave}.
   *
   * @throws WinnowException {@link #noPlace} if it has to wait
   */
  synchronized boolean enter(long read) {
    long now = clock.getAsLong();
    var earliest = slow.values().iterator();
    while (earliest.hasNext() && now - earliest.next() > REMEMBERED_MILLIS) {
      earliest.remove();
    }
    if (!slow.containsKey(read)) {
      return false;
    }
    add(read);
    line.put(read, now);
    line.values().removeIf(askedMillis -> now - askedMillis > ABSENT_MILLIS);
    if (!Iterables.contains(Iterables.limit(line.keySet(), mostTurns - turns), read)) {
      throw noPlace();
    }
    line.remove(read);
    turns++;
    return true;
  }

  synchronized void leave() {
    turns--;
  }
}
