package winnow.lab.bench;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.larchmere.Bytes;
import winnow.lab.larchmere.EventRows;
import winnow.lab.larchmere.Spelling;
import winnow.lab.larchmere.Trade;
import winnow.lab.larchmere.Workload;

/** Equal feeds of trades, amendments and cancels, into the table {@code events}. */
final class EventFeeds {
  private static final int ROWS_PER_COPY = 10_000;
  private static final int TIMEOUT_SECONDS = 120;

  private final Endpoints endpoints;
  private final List<EventRows> feeds;
  private final Crew crew = new Crew();
  private final AtomicLong sent = new AtomicLong();
  private List<CompletableFuture<?>> running = List.of();
  private volatile boolean stopped;

  EventFeeds(Endpoints endpoints, Workload workload, double amendedShare) {
    this.endpoints = endpoints;
    feeds =
        IntStream.range(0, workload.shape().feeds())
            .mapToObj(feed -> new EventRows(workload, feed, amendedShare))
            .toList();
  }

  /** Begins to send so many rows, at a rate, or with 0 as fast as they are taken. */
  void start(long rows, long rate) {
    stopped = false;
    running =
        IntStream.range(0, feeds.size())
            .<CompletableFuture<?>>mapToObj(
                feed ->
                    crew.start(
                        "feed " + feed,
                        () ->
                            send(
                                feed,
                                Math.ceilDiv(rows, feeds.size()),
                                (double) rate / feeds.size())))
            .toList();
  }

  /** Returns once all that was sent is readable. */
  void await() {
    crew.await(running);
  }

  void stop() {
    stopped = true;
    await();
  }

  long rowsSent() {
    return sent.get();
  }

  Trade anyTrade(SplittableRandom random) {
    return feeds.get(random.nextInt(feeds.size())).anyTrade(random);
  }

  /** The count and the amount of the latest rows, once the feeds have ended. */
  String totals() {
    return feeds.stream().mapToLong(EventRows::liveTrades).sum()
        + "|"
        + Spelling.money(feeds.stream().mapToLong(EventRows::liveCents).sum());
  }

  private void send(int feed, long rows, double rate) throws SQLException {
    Bytes csv = new Bytes();
    long startNanos = System.nanoTime();
    try (Client client = new Client(endpoints, feed, TIMEOUT_SECONDS)) {
      for (long done = 0; done < rows && !stopped; ) {
        int count =
            (int)
                Math.min(
                    rows - done,
                    rate == 0 ? ROWS_PER_COPY : Math.clamp((long) rate / 10, 1, ROWS_PER_COPY));
        csv.truncate(0);
        feeds.get(feed).append(count, csv);
        client.retrying(open -> copy(open, csv));
        done += count;
        sent.addAndGet(count);
        if (rate > 0) {
          Pause.millis(
              Math.max(
                  0,
                  (long) (1000.0 * (double) done / rate)
                      - (System.nanoTime() - startNanos) / 1_000_000));
        }
      }
      client.number("SELECT watermark()");
    }
  }

  private static long copy(Connection open, Bytes csv) throws SQLException {
    try {
      return open.unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY events FROM STDIN (FORMAT csv)",
              new ByteArrayInputStream(csv.array(), 0, csv.size()));
    } catch (IOException failure) {
      throw new SQLException(failure.getMessage(), "08006", failure);
    }
  }
}
