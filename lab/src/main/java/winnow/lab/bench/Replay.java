package winnow.lab.bench;

import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.larchmere.Bytes;
import winnow.lab.larchmere.Trade;
import winnow.lab.larchmere.Way;
import winnow.lab.larchmere.Workload;

/** Sends rows of {@code trades} again, beside the feeds, as fast as they are taken. */
final class Replay {
  private static final int STATEMENT_ROWS = 50_000;
  private static final int CONNECTIONS = 8;

  /** Odd, since every second ordinal gets another day. */
  private static final int DIFFERING_EVERY = 999;

  private static final int TIMEOUT_SECONDS = 3600;

  final LongAdder sent = new LongAdder();

  /** These have other values, half of them another day too, and a feed_id that no feed has. */
  final LongAdder differing = new LongAdder();

  private final Workload workload;
  private final int[] feeds;
  private final IntToLongFunction acknowledged;
  private final Lookout lookout;
  private final Figures figures;

  /** {@code feeds} are those of this load machine. */
  Replay(
      Workload workload,
      int[] feeds,
      IntToLongFunction acknowledged,
      Lookout lookout,
      Figures figures) {
    this.workload = workload;
    this.feeds = IntStream.of(feeds).filter(feed -> workload.tableOf(feed) == 0).toArray();
    this.acknowledged = acknowledged;
    this.lookout = lookout;
    this.figures = figures;
  }

  /** This machine's feeds' share of the table's first rows, each feed's in order. */
  void oldest(long rows) {
    try (Crew crew = new Crew()) {
      crew.await(
          IntStream.range(0, Math.min(CONNECTIONS, feeds.length))
              .mapToObj(first -> crew.start("replay", () -> oldest(rows, first)))
              .toList());
    }
  }

  private void oldest(long rows, int firstFeed) throws SQLException {
    try (Client client = lookout.client(feeds[firstFeed], TIMEOUT_SECONDS)) {
      for (int place = firstFeed; place < feeds.length; place += CONNECTIONS) {
        int feed = feeds[place];
        long known = acknowledged.applyAsLong(feed);
        long[] next = {0};
        Consumer<Trade> inOrder =
            trade -> {
              workload.winner(feed, next[0]++ % known, trade);
              if (next[0] % DIFFERING_EVERY == 0) {
                Workload.contradict(trade, workload.shape().feeds());
                differing.increment();
              }
            };
        send(client, known == 0 ? 0 : workload.rowsBefore(feed, rows), STATEMENT_ROWS, inOrder);
      }
    }
  }

  /** Rows from the older half of this machine's feeds, each as likely as another. */
  void scattered(long rows, boolean inOneStatement) throws SQLException {
    SplittableRandom random = new SplittableRandom(rows);
    List<Long> halves = IntStream.of(feeds).mapToObj(f -> acknowledged.applyAsLong(f) / 2).toList();
    long largest = Math.max(1, halves.stream().mapToLong(half -> half).max().orElse(0));
    Consumer<Trade> any =
        trade -> {
          int place;
          long ordinal;
          do {
            place = random.nextInt(feeds.length);
            ordinal = random.nextLong(largest);
          } while (ordinal >= halves.get(place) && largest > 1);
          workload.winner(feeds[largest > 1 ? place : 0], ordinal, trade);
        };
    try (Client client = lookout.client(0, TIMEOUT_SECONDS)) {
      send(client, rows, inOneStatement ? rows : STATEMENT_ROWS, any);
    }
  }

  void oneKey(long rows) throws SQLException {
    try (Client client = lookout.client(0, TIMEOUT_SECONDS)) {
      send(client, rows, STATEMENT_ROWS, trade -> workload.winner(feeds[0], 0, trade));
    }
  }

  private void send(Client client, long rows, long statementRows, Consumer<Trade> next)
      throws SQLException {
    Trade trade = new Trade();
    Bytes encoded = new Bytes();
    for (long done = 0; done < rows; done += statementRows) {
      long count = Math.min(statementRows, rows - done);
      encoded.truncate(0);
      for (int i = 0; i < count; i++) {
        next.accept(trade);
        Way.CSV.encode(workload, trade, encoded);
      }
      long failures = client.failures();
      client.insisting(connection -> Way.CSV.send(connection, "trades", encoded));
      figures.rowsSentAgain.add((client.failures() - failures) * count);
      sent.add(count);
    }
  }
}
