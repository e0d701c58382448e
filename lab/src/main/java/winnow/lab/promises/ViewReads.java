package winnow.lab.promises;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Sql;

/**
 * Reads materialized views of the check's table: live, in a block, and as of earlier watermarks.
 * The answers are judged like those of any other read.
 */
final class ViewReads {
  private static final int SLOTS = 5000;
  private static final int RECENT_WRITES = 50;
  private static final int RECENT_ROWS = 50_000;

  /** One write's groups, or one venue's, or all. A negative number asks for no particular one. */
  record Groups(int write, int venue) implements Query {
    @Override
    public String sql(String table) {
      return write >= 0
          ? "SELECT venue, n, total, lines FROM %s_by_write WHERE write_id = %d"
              .formatted(table, write)
          : "SELECT venue, sum(n), sum(total), sum(lines) FROM %s_by_slot%s GROUP BY venue"
              .formatted(table, venue < 0 ? "" : " WHERE venue = '" + Write.venue(venue) + "'");
    }

    @Override
    public List<String> expected(Truth truth, long watermark) {
      long[] totals = truth.totals(write, 0, watermark);
      List<String> rows = new ArrayList<>(List.of("end"));
      for (int each = 0; each < Write.VENUES; each++) {
        long[] sums = new long[Truth.SUMS];
        for (Write.Day day : Write.Day.values()) {
          int place = Truth.place(each, day, false);
          Arrays.setAll(sums, at -> sums[at] + totals[place + at]);
        }
        if (sums[0] > 0 && (venue < 0 || venue == each)) {
          rows.add(
              "%s|%d|%s|%d"
                  .formatted(Write.venue(each), sums[0], BigDecimal.valueOf(sums[1], 2), sums[2]));
        }
      }
      return rows;
    }
  }

  private final AtomicInteger explained = new AtomicInteger();
  private final AtomicInteger kept = new AtomicInteger();

  /** Makes the views, while the feeds run. */
  ViewReads(Endpoints endpoints, String table) throws SQLException {
    String view =
        "CREATE MATERIALIZED VIEW IF NOT EXISTS %s_by_%s AS SELECT %s, count(*) AS n, sum(amount) AS total, sum(line) AS lines FROM %1$s GROUP BY 1, 2";
    try (Client client = new Client(endpoints, 0, Clients.TIMEOUT_SECONDS)) {
      client.execute(view.formatted(table, "write", "write_id, venue"));
      client.execute(view.formatted(table, "slot", "venue, line % " + SLOTS + " AS slot"));
    }
  }

  void read(Reader reader, RandomGenerator random) throws SQLException {
    int writes = reader.history().writes.size();
    Query query =
        switch (random.nextInt(4)) {
          case 0 -> new Groups(-1, -1);
          case 1 -> new Groups(-1, random.nextInt(Write.VENUES));
          case 2 -> new Groups(random.nextInt(writes + 1), -1);
          default -> new Groups(Math.max(0, writes - random.nextInt(RECENT_WRITES)), -1);
        };
    Connection connection = reader.connection();
    Sql.execute(connection, "BEGIN");
    int mode = random.nextInt(5);
    long pinned = mode > 1 ? -1 : reader.watermark();
    if (mode == 1) {
      long then =
          Math.max(
              0, pinned - random.nextLong(1 + (random.nextInt(4) == 0 ? pinned : RECENT_ROWS)));
      pinned = Moments.choose(reader, String.valueOf(then), then, reader.history().numbers);
    }
    String sql = query.sql(reader.table());
    // A query that shows its watermark could not take a keeper's later one, so the block tells it.
    Reader.Fetch fetch =
        () -> {
          List<String> rows = Sql.rows(connection, sql);
          long watermark = Sql.number(connection, "SELECT watermark()");
          rows.add("end");
          rows.replaceAll(row -> row + "|" + watermark);
          return rows;
        };
    Reader.record(reader.history(), reader.node(), query, fetch, 0, pinned, -1);
    sample(connection, sql, random);
    Sql.execute(connection, "COMMIT; RESET winnow.as_of");
  }

  /** Now and then, asks a query again to see whether a keeper answers it. */
  void sample(Connection connection, String sql, RandomGenerator random) throws SQLException {
    if (random.nextInt(4) == 0) {
      kept.addAndGet(KeptViews.answer(connection, sql) ? 1 : 0);
      explained.incrementAndGet();
    }
  }

  /**
   * A view that is computed from its table each time would pass too, so this says what was checked.
   */
  @Override
  public String toString() {
    return "Of %,d sampled reads of views, keepers answered %,d"
        .formatted(explained.get(), kept.get());
  }
}
