package winnow.lab.promises;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;

/**
 * The feeds, readers and watermark watchers of a check. They keep to their node while it fails, so
 * that whatever a sick node says gets recorded.
 */
final class Clients implements AutoCloseable {
  /** Longer than any refusal may take. */
  static final int TIMEOUT_SECONDS = 20;

  private static final int MAX_STATIONS = 12;
  private static final int FEEDS_PER_STATION = 2;
  private static final int RECONNECT_MILLIS = 200;
  private static final long VISIT_NANOS = 5_000_000_000L;

  /** An HTTP write that is answered sooner than this is readable. */
  private static final long HTTP_WAIT_NANOS = 5_000_000_000L;

  /** One round of a client's work. Returns how many milliseconds to rest. */
  private interface Step {
    long take(Reader reader, SplittableRandom random) throws SQLException;
  }

  private final History history;
  private final Endpoints endpoints;
  private final String table;
  private final int stations;
  private final int restMillis;
  private final boolean plainHttp;
  private final Writer writer;
  private final Crew crew = new Crew();
  private final List<CompletableFuture<?>> running = new ArrayList<>();
  private final AtomicLong lastServed = new AtomicLong(Long.MIN_VALUE);
  private volatile boolean stopped;

  /** Starts them. {@code liveNodes} is how many of the endpoints are expected to answer. */
  Clients(
      History history,
      Endpoints endpoints,
      int liveNodes,
      String table,
      Keys keys,
      long rate,
      SplittableRandom random) {
    this.history = history;
    this.endpoints = endpoints;
    this.table = table;
    stations = Math.min(MAX_STATIONS, endpoints.size());
    // A query costs every node, so the nodes of a large cluster leave few cores for their clients.
    boolean fewCores = Runtime.getRuntime().availableProcessors() < Math.max(8, liveNodes);
    restMillis = fewCores ? 200 : 40;
    plainHttp = endpoints.password().isEmpty();
    writer = new Writer(history, table, keys, plainHttp);
    double feeds = FEEDS_PER_STATION * Math.min(stations, liveNodes);
    int meanRows = (int) (rate / feeds * restMillis / 1000);
    for (int station = 0; station < stations; station++) {
      for (int feed = 0; feed < FEEDS_PER_STATION; feed++) {
        start(station, random.split(), (reader, own) -> feed(reader, own, meanRows));
      }
      start(station, random.split(), this::read);
      start(station, random.split(), this::watch);
    }
    // Started last, so that a seed gives the other clients the same draws with or without them.
    for (int station = 0; station < stations; station++) {
      start(station, random.split(), this::sum);
    }
  }

  /** Adds a client to each station that reads fresh, and as of times. */
  void addMoments(SplittableRandom random) {
    Moments moments = new Moments(history);
    Step step =
        (reader, own) -> {
          if (own.nextInt(4) == 0) {
            moments.readAsOfTime(reader, own);
          } else {
            moments.readFresh(reader, own);
          }
          return own.nextInt(4 * restMillis);
        };
    for (int station = 0; station < stations; station++) {
      start(station, random.split(), step);
    }
  }

  /** Adds a client to each station that reads materialized views. */
  void addViewReads(ViewReads views, SplittableRandom random) {
    for (int station = 0; station < stations; station++) {
      start(
          station,
          random.split(),
          (reader, own) -> {
            views.read(reader, own);
            return own.nextInt(4 * restMillis);
          });
    }
  }

  /** Work that finds its own way into the cluster, and records its own failures. */
  interface Turn {
    void take(Writer writer, SplittableRandom random) throws IOException;
  }

  /** Starts one more client, which rests for up to {@code restMillis} between its turns. */
  void add(String name, SplittableRandom random, int restMillis, Turn turn) {
    Crew.Job job =
        () -> {
          while (!stopped) {
            turn.take(writer, random);
            Pause.millis(random.nextInt(restMillis));
          }
        };
    running.add(crew.start(name, job));
  }

  static String error(SQLException failure) {
    Throwable cause = failure.getCause();
    return failure.getSQLState()
        + " "
        + String.valueOf(failure.getMessage()).replace('\n', ' ')
        + (cause == null ? "" : " (" + cause + ")");
  }

  /** Whether a write sent after this moment has been acknowledged and read back. */
  boolean servedSince(long nanos) {
    return lastServed.get() > nanos;
  }

  private long feed(Reader reader, SplittableRandom random, int meanRows) throws SQLException {
    Write write = writer.next(random, meanRows);
    long sent = System.nanoTime();
    writer.send(reader.connection(), reader.node(), write);
    boolean readable = !write.form().isHttp() || System.nanoTime() - sent < HTTP_WAIT_NANOS;
    if (write.form().stores() && readable && random.nextInt(4) == 0) {
      int key = write.keys()[random.nextInt(write.keys().length)];
      reader.ask(new Query.LookUp(history.ids, key), Reader.Way.SELECT, 0, -1, write.id());
      lastServed.accumulateAndGet(sent, Math::max);
    }
    return Math.max(0, random.nextInt(2 * restMillis) - (System.nanoTime() - sent) / 1_000_000);
  }

  private long read(Reader reader, SplittableRandom random) throws SQLException {
    reader.askAny(random, writer.keys(), plainHttp);
    return random.nextInt(2 * restMillis);
  }

  private long sum(Reader reader, SplittableRandom random) throws SQLException {
    long began = System.nanoTime();
    reader.askSums(random, plainHttp);
    return random.nextInt(8 * restMillis) + (System.nanoTime() - began) / 1_000_000;
  }

  private long watch(Reader reader, SplittableRandom random) throws SQLException {
    reader.watermark();
    return random.nextInt(2 * restMillis);
  }

  private void start(int station, SplittableRandom random, Step step) {
    running.add(crew.start("client of node " + station, () -> work(station, random, step)));
  }

  /** In a cluster with more nodes than stations, a station visits every so-manyth node in turn. */
  private void work(int station, SplittableRandom random, Step step) {
    for (int node = station;
        !stopped;
        node = node + stations < endpoints.size() ? node + stations : station) {
      long arrived = System.nanoTime();
      try (Connection connection = endpoints.connect(node, TIMEOUT_SECONDS)) {
        Reader reader = new Reader(history, table, connection, node);
        while (!stopped && System.nanoTime() - arrived < VISIT_NANOS) {
          Pause.millis(step.take(reader, random));
        }
      } catch (SQLException recordedOrNeverSent) {
        Pause.millis(RECONNECT_MILLIS);
      }
    }
  }

  /** Waits for the calls in progress, so that the history is complete. */
  @Override
  public void close() {
    stopped = true;
    crew.await(running);
  }
}
