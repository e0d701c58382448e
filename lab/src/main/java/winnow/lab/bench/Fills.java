package winnow.lab.bench;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;

/** Feeds of trades and their amendments, and the positions that those add up to. */
final class Fills {
  static final int ACCOUNTS = 50_000;
  private static final int SYMBOLS_PER_ACCOUNT = 40;
  private static final int SYMBOLS = 8000;
  private static final int FEEDS = 10;
  private static final int STATEMENT_ROWS = 5000;
  private static final int RECENT_TRADES = 50_000;
  private static final int CANCEL_ONE_IN = 10;

  /** One feed's progress. It amends a trade at most once. */
  private static final class Sent {
    final BitSet amended = new BitSet();
    int trades;
  }

  private final Endpoints endpoints;
  private final String table;
  private final long seed;
  private final double amendedShare;
  private final List<Sent> feeds = Stream.generate(Sent::new).limit(FEEDS).toList();

  /** Each group's trades, quantity and cents. */
  private final AtomicLongArray sums = new AtomicLongArray(3 * ACCOUNTS * SYMBOLS_PER_ACCOUNT);

  Fills(Endpoints endpoints, String table, long seed, double amendedShare) {
    this.endpoints = endpoints;
    this.table = table;
    this.seed = seed;
    this.amendedShare = amendedShare;
  }

  String createTable() {
    return "CREATE TABLE "
        + table
        + " (trade_id text, version int, cancelled bool, business_time timestamp, account text, symbol text,"
        + " quantity bigint, price numeric(18,4), amount numeric(18,2), PRIMARY KEY (trade_id, version))"
        + (amendedShare > 0 ? " WITH (version_column = version, cancel_column = cancelled)" : "");
  }

  String positionsQuery() {
    return "SELECT account, symbol, count(*) AS trades, sum(quantity) AS quantity, sum(amount) AS amount FROM "
        + (amendedShare > 0 ? "latest." : "")
        + table
        + " GROUP BY account, symbol";
  }

  /** Sends about so many rows, at most at this rate, and returns how many. */
  long send(long rows, long rate) {
    long statements = Math.ceilDiv(rows, FEEDS * STATEMENT_ROWS);
    long pauseNanos = 1_000_000_000L * FEEDS * STATEMENT_ROWS / rate;
    try (Crew crew = new Crew()) {
      crew.await(
          IntStream.range(0, FEEDS)
              .mapToObj(feed -> crew.start("feed", () -> send(feed, statements, pauseNanos)))
              .toList());
    }
    return statements * FEEDS * STATEMENT_ROWS;
  }

  private void send(int feed, long statements, long pauseNanos) throws SQLException {
    long start = System.nanoTime() + pauseNanos * feed / FEEDS;
    try (Client client = new Client(endpoints, feed % endpoints.size(), 60)) {
      for (long i = 0; i < statements; i++) {
        String csv = nextStatement(feed);
        Pause.until(start + i * pauseNanos);
        client.insisting(
            connection -> {
              Sql.copy(connection, table, csv);
              return true;
            });
      }
    }
  }

  private String nextStatement(int feed) {
    Sent sent = feeds.get(feed);
    SplittableRandom random = new SplittableRandom(~seed + (long) sent.trades * FEEDS + feed);
    StringBuilder csv = new StringBuilder(STATEMENT_ROWS * 100);
    for (int row = 0; row < STATEMENT_ROWS; row++) {
      int old =
          sent.trades == 0 || random.nextDouble() >= amendedShare
              ? -1
              : sent.trades
                  - 1
                  - random.nextInt(
                      random.nextBoolean() ? sent.trades : Math.min(sent.trades, RECENT_TRADES));
      if (old < 0 || sent.amended.get(old)) {
        fill(feed, sent.trades++, 1).send(csv);
      } else {
        sent.amended.set(old);
        fill(feed, old, 1).count(-1);
        fill(feed, old, 2).send(csv);
      }
    }
    return csv.toString();
  }

  private Fill fill(int feed, int trade, int version) {
    return new Fill(
        new SplittableRandom(seed * 31 + (long) trade * FEEDS + feed).nextLong(), version);
  }

  /**
   * One version of a trade. Accounts are Zipf with s = 1, and an amendment may move a trade to
   * another.
   */
  private final class Fill {
    private final long id;
    private final int version;
    private final int group;
    private final long quantity;
    private final long price;
    private final boolean cancelled;

    Fill(long id, int version) {
      this.id = id;
      this.version = version;
      SplittableRandom random = new SplittableRandom(id + version);
      int account = (int) Math.pow(ACCOUNTS + 1, random.nextDouble()) - 1;
      group = account * SYMBOLS_PER_ACCOUNT + random.nextInt(SYMBOLS_PER_ACCOUNT);
      quantity = random.nextInt(-1000, 1000);
      price = random.nextInt(1, 5000);
      cancelled = version > 1 && random.nextInt(CANCEL_ONE_IN) == 0;
    }

    void count(int sign) {
      sums.addAndGet(3 * group, sign);
      sums.addAndGet(3 * group + 1, sign * quantity);
      sums.addAndGet(3 * group + 2, sign * quantity * price * 100);
    }

    void send(StringBuilder csv) {
      count(cancelled ? 0 : 1);
      csv.append(HexFormat.of().toHexDigits(id))
          .append(',')
          .append(version)
          .append(cancelled ? ",t" : ",f");
      csv.append(",2027-01-05 10:00:00,A")
          .append(group / SYMBOLS_PER_ACCOUNT)
          .append(",S")
          .append(group % SYMBOLS);
      csv.append(',')
          .append(quantity)
          .append(',')
          .append(price)
          .append(',')
          .append(quantity * price)
          .append('\n');
    }
  }

  /** A group's row, once all that was sent is stored. */
  String position(String account, String symbol) {
    int group =
        Integer.parseInt(account.substring(1)) * SYMBOLS_PER_ACCOUNT
            + Integer.parseInt(symbol.substring(1)) % SYMBOLS_PER_ACCOUNT;
    return account
        + "|S"
        + group % SYMBOLS
        + "|"
        + sums.get(3 * group)
        + "|"
        + sums.get(3 * group + 1)
        + "|"
        + BigDecimal.valueOf(sums.get(3 * group + 2), 2);
  }

  long groups() {
    return IntStream.range(0, sums.length() / 3).filter(group -> sums.get(3 * group) > 0).count();
  }
}
