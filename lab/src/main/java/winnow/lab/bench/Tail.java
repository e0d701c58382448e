package winnow.lab.bench;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Pause;
import winnow.lab.larchmere.Workload;

/**
 * Follows one table by asking, again and again, what is new for each feed. A row counts as readable
 * when such an answer has shown it, so the measured wait includes the poll and the query.
 */
final class Tail {
  private record Growth(int feed, long winners, long cents, long watermark) {}

  private final Workload workload;
  private final int table;
  private final Map<Integer, Feed> localFeeds;
  private final AtomicLongArray readableWinners;
  private final Figures figures;

  Tail(
      Workload workload,
      int table,
      Map<Integer, Feed> localFeeds,
      AtomicLongArray readableWinners,
      Figures figures) {
    this.workload = workload;
    this.table = table;
    this.localFeeds = localFeeds;
    this.readableWinners = readableWinners;
    this.figures = figures;
  }

  /** Returns once every feed of the table, on any load machine, has been seen to its end. */
  void follow(Client client, long pollMillis, long patienceMillis) throws SQLException {
    long[] last = workload.finalWinners();
    long[] cents = new long[last.length];
    long watermark = 0;
    long movedNanos = System.nanoTime();
    while (IntStream.range(0, last.length)
        .anyMatch(
            feed -> workload.tableOf(feed) == table && readableWinners.get(feed) < last[feed])) {
      long from = watermark;
      long asked = System.nanoTime();
      List<Growth> news = client.retrying(connection -> since(connection, from));
      long now = System.nanoTime();
      if (figures.measuring) {
        figures.longestStallNanos.accumulateAndGet(now - movedNanos, Math::max);
      }
      for (Growth growth : news) {
        int feed = growth.feed();
        watermark = growth.watermark();
        movedNanos = now;
        cents[feed] += growth.cents();
        long winners = readableWinners.addAndGet(feed, growth.winners());
        Feed local = localFeeds.get(feed);
        if (local != null) {
          local.seen(winners, cents[feed], now);
        }
      }
      if (now - movedNanos > patienceMillis * 1_000_000) {
        throw new IllegalStateException("rows are missing, and nothing came after " + watermark);
      }
      Pause.until(asked + pollMillis * 1_000_000);
    }
  }

  private List<Growth> since(Connection connection, long watermark) throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT feed_id, count(*), sum(amount), watermark() FROM "
                + Workload.tableName(table)
                + " WHERE _seq >= ? GROUP BY feed_id")) {
      query.setLong(1, watermark);
      List<Growth> news = new ArrayList<>();
      try (ResultSet result = query.executeQuery()) {
        while (result.next()) {
          BigDecimal cents = result.getBigDecimal(3).movePointRight(2);
          news.add(
              new Growth(
                  result.getInt(1), result.getLong(2), cents.longValueExact(), result.getLong(4)));
        }
      }
      return news;
    }
  }
}
