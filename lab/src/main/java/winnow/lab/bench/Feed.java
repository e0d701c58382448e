package winnow.lab.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Latency;
import winnow.lab.larchmere.Bytes;
import winnow.lab.larchmere.FeedRows;
import winnow.lab.larchmere.Spelling;
import winnow.lab.larchmere.Way;
import winnow.lab.larchmere.Workload;

/** One feed: a statement at a time, sent again through another node until it is acknowledged. */
final class Feed {
  /** Statements up to this size must become readable all at once. */
  private static final int ATOMIC_BYTES = 1 << 20;

  private static final int DUE_TIME_SLICES = 4;

  /** A statement that is sent but not yet seen by a reader. */
  private static final class Sent {
    int rows;
    boolean atomic;
    List<Waits> waits = List.of();
    long rowsAfter;
    long winnersAfter;
    long centsAfter;
    long firstDueNanos;
    long lastDueNanos;
    volatile long acknowledgedNanos = Long.MAX_VALUE;

    /** Each slice of rows counts as due when its first row was. */
    void recordSinceDue(Latency latency, long now) {
      int slices = Math.min(rows, DUE_TIME_SLICES);
      for (int slice = 0; slice < slices; slice++) {
        long due = firstDueNanos + (lastDueNanos - firstDueNanos) * slice / slices;
        latency.record(now - due, (rows + slice) / slices);
      }
    }
  }

  private final Workload workload;
  private final int feed;
  private final FeedRows rows;
  private final Client client;
  private final Figures figures;
  private final AtomicLongArray acknowledgedWinners;
  private final Queue<Sent> unseen = new ConcurrentLinkedQueue<>();
  private final Bytes encoded = new Bytes();
  private long seenWinners;
  private volatile long seenRows;

  Feed(
      Workload workload,
      int feed,
      int[] others,
      AtomicLongArray acknowledgedWinners,
      Client client,
      Figures figures) {
    this.workload = workload;
    this.feed = feed;
    this.rows = new FeedRows(workload, feed, others, acknowledgedWinners::get);
    this.acknowledgedWinners = acknowledgedWinners;
    this.client = client;
    this.figures = figures;
  }

  int id() {
    return feed;
  }

  int table() {
    return workload.tableOf(feed);
  }

  long seenRows() {
    return seenRows;
  }

  /** Call it after {@link #send} has returned. */
  boolean isAllSeen() {
    return seenRows == rows.rows();
  }

  FeedRows rows() {
    return rows;
  }

  String host() {
    return client.host();
  }

  /** When the oldest row that is sent but not seen was due, or else {@code now}. */
  long oldestUnseenNanos(long now) {
    Sent oldest = unseen.peek();
    return oldest == null ? now : oldest.firstDueNanos;
  }

  void connect(int node) throws SQLException {
    client.moveTo(node);
    client.retrying(connection -> connection);
  }

  void close() {
    client.close();
  }

  /** Sends this feed's rows of a phase. A statement that is begun is never given up. */
  void send(Way way, Phase phase) throws SQLException, InterruptedException {
    Pace pace = phase.pace;
    long endRow = phase.endRow(feed);
    String table = Workload.tableName(table());
    while (rows.rows() < endRow) {
      int count = pace.awaitRows(feed, rows.rows(), endRow);
      if (count == 0) {
        break;
      }
      Sent sent = encode(way, pace, count);
      sent.waits = phase.waitsOf(feed, rows.rows());
      unseen.add(sent);
      long failures = client.failures();
      long sentNanos = System.nanoTime();
      long acknowledged = client.insisting(connection -> attempt(way, connection, table));
      sent.acknowledgedNanos = System.nanoTime();
      acknowledgedWinners.set(feed, sent.winnersAfter);
      sent.waits.forEach(w -> sent.recordSinceDue(w.dueToAcknowledged, sent.acknowledgedNanos));
      if (count <= Waits.SMALL_ROWS) {
        sent.waits.forEach(w -> w.smallStatements.record(sent.acknowledgedNanos - sentNanos, 1));
      }
      figures.rowsSentAgain.add((client.failures() - failures) * sent.rows);
      figures.statements.increment();
      if (acknowledged != sent.rows) {
        figures.wrong("feed " + feed + " sent " + sent.rows + " rows, and heard " + acknowledged);
      }
    }
    pace.end(feed);
  }

  private long attempt(Way way, Connection connection, String table) throws SQLException {
    try {
      return way.send(connection, table, encoded);
    } catch (SQLException failure) {
      figures.warn(
          "Feeds resend through another node after error " + failure.getSQLState(), failure);
      throw failure;
    }
  }

  private Sent encode(Way way, Pace pace, int count) {
    Sent sent = new Sent();
    sent.rows = count;
    sent.firstDueNanos = pace.dueNanos(feed, rows.rows());
    sent.lastDueNanos = pace.dueNanos(feed, rows.rows() + count - 1);
    encoded.truncate(0);
    for (int i = 0; i < count; i++) {
      way.encode(workload, rows.next(), encoded);
    }
    sent.atomic = encoded.size() <= ATOMIC_BYTES;
    sent.rowsAfter = rows.rows();
    sent.winnersAfter = rows.winners();
    sent.centsAfter = rows.cents();
    return sent;
  }

  /** A reader now sees this many of the feed's winners, with this total. Called by one thread. */
  void seen(long winners, long cents, long now) {
    Sent last = null;
    for (Sent sent = unseen.peek();
        sent != null && sent.winnersAfter <= winners;
        sent = unseen.peek()) {
      last = unseen.remove();
      seenWinners = last.winnersAfter;
      for (Waits waits : last.waits) {
        last.recordSinceDue(waits.dueToReadable, now);
        waits.acknowledgedToReadable.record(now - Math.min(now, last.acknowledgedNanos), last.rows);
      }
      seenRows = last.rowsAfter;
    }
    Sent next = unseen.peek();
    if (winners != seenWinners && (next == null || next.atomic)) {
      figures.wrong("feed " + feed + " shows " + winners + " winners; no statement ends there");
      seenWinners = winners;
    } else if (last != null && winners == last.winnersAfter && cents != last.centsAfter) {
      figures.check(
          "feed " + feed + "'s total", Spelling.money(cents), Spelling.money(last.centsAfter));
    }
  }
}
