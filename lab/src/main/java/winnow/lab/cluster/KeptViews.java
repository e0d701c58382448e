package winnow.lab.cluster;

import java.sql.Connection;
import java.sql.SQLException;

/** Waits for materialized views to be made, which their statement does not. */
public final class KeptViews {
  private static final long PATIENCE_NANOS = 180_000_000_000L;

  private KeptViews() {}

  /** Returns once so many copies of views, in all, have their groups. */
  public static void await(Connection connection, int copies) throws SQLException {
    long start = System.nanoTime();
    while (Sql.number(connection, "SELECT count(*) FROM sys.materialized_views WHERE watermark > 0")
        < copies) {
      if (System.nanoTime() - start > PATIENCE_NANOS) {
        throw new SQLException(
            "the views are not made: " + Sql.rows(connection, "TABLE sys.materialized_views"));
      }
      Pause.millis(50);
    }
  }

  /** Runs a query, and says whether a keeper answered it. */
  public static boolean answer(Connection connection, String sql) throws SQLException {
    return Sql.rows(connection, "EXPLAIN ANALYZE " + sql)
        .toString()
        .contains("kept groups on node");
  }
}
