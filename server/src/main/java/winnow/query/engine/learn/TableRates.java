package winnow.query.engine.learn;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** How fast some tables have grown over the last minutes, or since each was first asked about. */
final class TableRates {
  private static final long WINDOW_MILLIS = 300_000;
  private static final long POINT_MILLIS = 10_000;
  private static final long LEAST_MILLIS = 200;

  private record Point(long millis, long rows) {}

  private final LongUnaryOperator rowsOf;
  private final Map<Long, ArrayDeque<Point>> points = new HashMap<>();

  TableRates(LongUnaryOperator rowsOf) {
    this.rowsOf = rowsOf;
  }

  double rowsPerSecond(long table, long now) {
    ArrayDeque<Point> past = points.computeIfAbsent(table, _ -> new ArrayDeque<>());
    Point present = new Point(now, rowsOf.applyAsLong(table));
    if (past.isEmpty() || now - past.getLast().millis >= POINT_MILLIS) {
      past.add(present);
    }
    while (now - past.getFirst().millis > WINDOW_MILLIS) {
      past.removeFirst();
    }
    Point first = past.getFirst();
    return 1000.0
        * (double) Math.max(0, present.rows - first.rows)
        / (double) Math.max(LEAST_MILLIS, now - first.millis);
  }

  void retain(LongPredicate exists) {
    points.keySet().removeIf(table -> !exists.test(table));
  }
}
