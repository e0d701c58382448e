package winnow.query.projection.learn;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * How fast some tables have grown over the last minutes, or since each was first asked about. A
 * burst does not count in full, and a load that has ended not at all.
 */
final class TableRates {
  private static final long WINDOW_MILLIS = 300_000;
  private static final long POINT_MILLIS = 10_000;
  private static final long LEAST_MILLIS = 200;

  private record Point(long millis, long rows) {}

  private final LongUnaryOperator rowsOf;
  private final Map<Long, ArrayDeque<Point>> points = new HashMap<>();

  private final LongSupplier numbered;
  private final ArrayDeque<Point> ofCluster = new ArrayDeque<>();

  TableRates(LongUnaryOperator rowsOf, LongSupplier numbered) {
    this.rowsOf = rowsOf;
    this.numbered = numbered;
  }

  long rowsOf(long table) {
    return rowsOf.applyAsLong(table);
  }

  void tick(long now) {
    rate(ofCluster, new Point(now, numbered.getAsLong()));
  }

  /** Until a table has been watched for a while, it may have had all of the cluster's rows. */
  double rowsPerSecond(long table, long now) {
    ArrayDeque<Point> past = points.computeIfAbsent(table, _ -> new ArrayDeque<>());
    long rows = rowsOf(table);
    double own = rate(past, new Point(now, rows));
    for (Point recent : past.reversed()) {
      if (now - recent.millis >= POINT_MILLIS) {
        return Math.min(own, between(recent, new Point(now, rows)));
      }
    }
    double all = rate(ofCluster, new Point(now, numbered.getAsLong()));
    double fromEmpty = between(new Point(ofCluster.getFirst().millis, 0), new Point(now, rows));
    double unwatched = 1 - (double) (now - past.getFirst().millis) / POINT_MILLIS;
    return own + unwatched * Math.max(0, Math.min(all, fromEmpty) - own);
  }

  private static double rate(ArrayDeque<Point> past, Point present) {
    if (past.isEmpty() || present.millis - past.getLast().millis >= POINT_MILLIS) {
      past.add(present);
    }
    while (present.millis - past.getFirst().millis > WINDOW_MILLIS) {
      past.removeFirst();
    }
    return between(past.getFirst(), present);
  }

  private static double between(Point first, Point last) {
    long added = Math.max(0, last.rows - first.rows);
    return 1000.0 * (double) added / (double) Math.max(LEAST_MILLIS, last.millis - first.millis);
  }

  void retain(LongPredicate exists) {
    points.keySet().removeIf(table -> !exists.test(table));
  }
}
