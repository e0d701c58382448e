package winnow.query.engine.learn;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/** How fast some tables have grown over the last minutes, or since each was first asked about. */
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

  void tick(long now) {
    rate(ofCluster, new Point(now, numbered.getAsLong()));
  }

  /** A table that was not watched for long may have had all of the cluster's rows. */
  double rowsPerSecond(long table, long now) {
    ArrayDeque<Point> past = points.computeIfAbsent(table, _ -> new ArrayDeque<>());
    long rows = rowsOf.applyAsLong(table);
    double own = rate(past, new Point(now, rows));
    if (past.size() > 1) {
      return own;
    }
    double all = rate(ofCluster, new Point(now, numbered.getAsLong()));
    return Math.max(own, Math.min(all, 1000.0 * (double) rows / (double) span(ofCluster, now)));
  }

  private static double rate(ArrayDeque<Point> past, Point present) {
    if (past.isEmpty() || present.millis - past.getLast().millis >= POINT_MILLIS) {
      past.add(present);
    }
    while (present.millis - past.getFirst().millis > WINDOW_MILLIS) {
      past.removeFirst();
    }
    long added = Math.max(0, present.rows - past.getFirst().rows);
    return 1000.0 * (double) added / (double) span(past, present.millis);
  }

  private static long span(ArrayDeque<Point> past, long now) {
    return Math.max(LEAST_MILLIS, now - past.getFirst().millis);
  }

  void retain(LongPredicate exists) {
    points.keySet().removeIf(table -> !exists.test(table));
  }
}
