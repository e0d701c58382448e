package winnow.lab.bench;

import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;

/**
 * The load of a {@link RetentionBench}: random ids, a tenth of which come again half a day later,
 * with another quantity. Days count from 0.
 */
final class FastDays {
  private static final int KEPT_DAYS = 5;
  private static final int BATCH_ROWS = 5_000;
  private static final int RESEND_ONE_IN = 10;
  private static final String CLOSED = "23514";
  private static final LocalDate FIRST_DATE = LocalDate.of(2020, 1, 1);

  private final long dayMillis;
  private final long batchesEachDay;
  private final boolean byStatements;
  private final boolean closes;
  private final long startMillis = System.currentTimeMillis() / 1000 * 1000 + 2000;
  private final List<Long> watermarks = new ArrayList<>();

  FastDays(int daySeconds, int rate, boolean byStatements, boolean closes) {
    this.dayMillis = 1000L * daySeconds;
    this.batchesEachDay = Math.max(1, (long) rate * daySeconds / BATCH_ROWS);
    this.byStatements = byStatements;
    this.closes = closes;
  }

  long rowsEachDay() {
    return batchesEachDay * BATCH_ROWS;
  }

  void start(Client admin, Endpoints endpoints, Crew crew, int days) throws SQLException {
    String closing = ", close_column = day, close_after = '%d milliseconds'".formatted(dayMillis);
    String rules =
        " WITH (retention = '%d milliseconds'%s)"
            .formatted(KEPT_DAYS * dayMillis, closes ? closing : "");
    admin.execute(
        "CREATE TABLE fills (day %s, id text, account text, quantity int, price numeric(12,2), PRIMARY KEY (day, id))%s"
            .formatted(byStatements ? "date" : "timestamptz", byStatements ? "" : rules));
    for (int node = 0; node < endpoints.size(); node++) {
      int feed = node;
      var _ = crew.start("feed " + feed, () -> feed(endpoints, feed, days * batchesEachDay));
    }
  }

  private void feed(Endpoints endpoints, int feed, long endBatch) throws SQLException {
    int feeds = endpoints.size();
    try (Client client = new Client(endpoints, feed, 60)) {
      for (long batch = feed; batch < endBatch; batch += feeds) {
        long due = startMillis + batch * dayMillis / batchesEachDay;
        Pause.millis(Math.max(0, due - System.currentTimeMillis()));
        StringBuilder csv = new StringBuilder();
        addRows(csv, batch, 1, 1);
        // One of its own, so that the first rows are acknowledged.
        long resent = batch - batchesEachDay / 2 / feeds * feeds;
        if (resent >= 0) {
          addRows(csv, resent, RESEND_ONE_IN, 2);
        }
        copy(client, csv);
      }
    }
  }

  /** Waits for a day's end, and checks the days before it. */
  void endDay(Client admin, Crew crew, int day) throws SQLException {
    Pause.millis(Math.max(0, startMillis + (day + 1) * dayMillis - System.currentTimeMillis()));
    crew.failIfAnyFailed();
    watermarks.add(admin.number("SELECT watermark()"));
    if (byStatements && closes) {
      admin.execute("ALTER TABLE fills CLOSE day BEFORE '" + valueOf(day) + "'");
      watermarks.set(day, admin.number("SELECT numbered FROM sys.coverage"));
    }
    if (byStatements && day >= KEPT_DAYS) {
      admin.execute("ALTER TABLE fills EXPIRE BEFORE " + watermarks.get(day - KEPT_DAYS));
    }
    requireWinners(admin, day - 1, day > 0 ? rowsEachDay() : 0);
    requireWinners(admin, day - KEPT_DAYS - 1, 0);
    if (closes && day >= 2) {
      requireRefused(admin, day - 2);
    }
  }

  private void requireWinners(Client client, int day, long rows) throws SQLException {
    List<String> found =
        client.rows(
            "SELECT count(*), coalesce(sum(quantity), 0) FROM fills WHERE day = '%s'"
                .formatted(valueOf(day)));
    if (!found.equals(List.of(rows + "|" + rows))) {
      throw new IllegalStateException("day " + day + " has " + found + ", not " + rows);
    }
  }

  private void requireRefused(Client client, int day) throws SQLException {
    StringBuilder csv = new StringBuilder();
    addRows(csv, day * batchesEachDay, BATCH_ROWS, 2);
    try {
      copy(client, csv);
      throw new IllegalStateException("day " + day + " still takes rows");
    } catch (SQLException refusal) {
      if (!CLOSED.equals(refusal.getSQLState())) {
        throw refusal;
      }
    }
  }

  private static void copy(Client client, StringBuilder csv) throws SQLException {
    client.retrying(
        connection -> {
          Sql.copy(connection, "fills", csv.toString());
          return true;
        });
  }

  /** Adds one in so many of a batch's rows. */
  private void addRows(StringBuilder csv, long batch, int oneIn, int quantity) {
    SplittableRandom random = new SplittableRandom(batch);
    String day = valueOf(batch / batchesEachDay);
    for (int row = 0; row < BATCH_ROWS; row++) {
      long id = random.nextLong();
      if (row % oneIn == 0) {
        csv.append(day).append(',').append(HexFormat.of().toHexDigits(id));
        csv.append(",A").append(id & 0x3ff).append(',').append(quantity);
        csv.append(',').append(id >>> 44).append(".25\n");
      }
    }
  }

  private String valueOf(long day) {
    return byStatements
        ? FIRST_DATE.plusDays(day).toString()
        : Instant.ofEpochMilli(startMillis + (day + 1) * dayMillis - 1).toString();
  }
}
