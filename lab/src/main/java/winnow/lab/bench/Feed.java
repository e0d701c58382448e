package winnow.lab.bench;

import java.sql.Connection;
import java.sql.SQLException;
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

/** One feed: a statement at a time, sent again through the next node until it is acknowledged. */
final class Feed {
  /** Statements up to this size must become readable all at once. */
  private static final int ATOMIC_BYTES = 1 << 20;

  private static final int DUE_TIME_SLICES = 4;

  /** A statement that is sent but not yet seen by a reader. */
  private static final class Sent {
    int rows;
    boolean atomic;
    boolean measured;
    long winnersAfter;
    long centsAfter;
    long firstDueNanos;
    long lastDueNanos;
    volatile long acknowledgedNanos = Long.MAX_VALUE;

    /** Each slice of rows counts as due when its first row was. */
    void recordSinceDue(Latency latency, long now) {
      int slices = Math.min(rows, DUE_TIME_SLICES);
      for (int slice = 0; measured && slice < slices; slice++) {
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

  FeedRows rows() {
    return rows;
  }

  void connect() throws SQLException {
    client.retrying(connection -> connection);
  }

  void close() {
    client.close();
  }

  /** Sends this feed's rows up to a position of the run. */
  void send(Way way, Pace pace, long endPosition, long measuredPosition)
      throws SQLException, InterruptedException {
    long endRow = workload.rowsBefore(feed, endPosition);
    long firstMeasuredRow = workload.rowsBefore(feed, measuredPosition);
    String table = Workload.tableName(workload.tableOf(feed));
    while (rows.rows() < endRow) {
      Sent sent = encode(way, pace, pace.awaitRows(feed, rows.rows(), endRow));
      sent.measured = rows.rows() > firstMeasuredRow;
      unseen.add(sent);
      long failures = client.failures();
      long acknowledged = client.retrying(connection -> attempt(way, connection, table));
      sent.acknowledgedNanos = System.nanoTime();
      acknowledgedWinners.set(feed, sent.winnersAfter);
      sent.recordSinceDue(figures.dueToAcknowledged, sent.acknowledgedNanos);
      figures.everDueToAcknowledged.record(sent.acknowledgedNanos - sent.firstDueNanos, sent.rows);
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
      last.recordSinceDue(figures.dueToReadable, now);
      long sinceAcknowledged = now - Math.min(now, last.acknowledgedNanos);
      figures.everAcknowledgedToReadable.record(sinceAcknowledged, last.rows);
      if (last.measured) {
        figures.acknowledgedToReadable.record(sinceAcknowledged, last.rows);
      }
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
