package winnow.lab.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Latency;
import winnow.lab.larchmere.Bytes;
import winnow.lab.larchmere.FeedRows;
import winnow.lab.larchmere.Spelling;
import winnow.lab.larchmere.Way;
import winnow.lab.larchmere.Workload;

/** One feed. Each statement is sent again through another node until it is acknowledged. */
final class Feed {
  /** Statements up to this size must become readable all at once. */
  private static final int ATOMIC_BYTES = 1 << 20;

  private static final int DUE_TIME_SLICES = 4;
  private static final Bytes NOTHING = new Bytes();

  /** A statement that is sent but not yet seen by a reader. */
  private static final class Sent {
    Bytes encoded = NOTHING;
    int rows;
    boolean atomic;
    volatile boolean again;
    List<Waits> waits = List.of();
    long rowsAfter;
    long winnersAfter;
    long centsAfter;
    long firstDueNanos;
    long lastDueNanos;
    long sentNanos;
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
  private final Queue<Sent> unanswered = new ConcurrentLinkedQueue<>();
  private final Queue<Bytes> spareBuffers = new ConcurrentLinkedQueue<>();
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

  /** Goes on from what the table has of this feed. */
  void resume(Tail.Cut stored) {
    rows.skipTo(stored.winners()[feed], stored.cents()[feed]);
    seenWinners = rows.winners();
    seenRows = rows.rows();
    acknowledgedWinners.set(feed, seenWinners);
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
  void send(Way way, int atOnce, Phase phase) throws SQLException, InterruptedException {
    String table = Workload.tableName(table());
    if (atOnce > 1) {
      insist(connection -> pipeline(connection, table, atOnce, phase));
    } else {
      for (Sent sent = next(way, phase); sent != null; sent = next(way, phase)) {
        Bytes encoded = sent.encoded;
        acknowledge(sent, insist(connection -> way.send(connection, table, encoded)));
      }
    }
    phase.pace.end(feed);
  }

  /** Sends what is unanswered, in order, and then the rest of the phase. */
  private long pipeline(Connection connection, String table, int atOnce, Phase phase)
      throws SQLException {
    try (PipelinedConnection pipe = new PipelinedConnection(connection, client::interrupt)) {
      List<Sent> again = new ArrayList<>(unanswered);
      while (true) {
        pipe.awaitFewerThan(atOnce);
        Sent sent = again.isEmpty() ? next(Way.CSV, phase) : again.removeFirst();
        if (sent == null) {
          pipe.awaitFewerThan(1);
          return rows.rows();
        }
        pipe.copy(table, sent.encoded, heard -> acknowledge(sent, heard));
      }
    } catch (InterruptedException stopped) {
      throw new IllegalStateException(stopped);
    }
  }

  private long insist(Client.Call<Long> call) throws SQLException {
    return client.insisting(
        connection -> {
          try {
            return call.on(connection);
          } catch (SQLException failure) {
            for (Sent sent : unanswered) {
              sent.again = true;
              figures.rowsSentAgain.add(sent.rows);
            }
            figures.warn(
                "Feeds resend through another node after error " + failure.getSQLState(), failure);
            throw failure;
          }
        });
  }

  /** Waits until the next statement is due, unless the phase has no more. */
  private @Nullable Sent next(Way way, Phase phase) throws InterruptedException {
    long endRow = phase.endRow(feed);
    int count = rows.rows() < endRow ? phase.pace.awaitRows(feed, rows.rows(), endRow) : 0;
    if (count == 0) {
      return null;
    }
    Sent sent = encode(way, phase.pace, count);
    sent.waits = phase.waitsOf(feed, rows.rows());
    sent.sentNanos = System.nanoTime();
    unseen.add(sent);
    unanswered.add(sent);
    return sent;
  }

  private void acknowledge(Sent sent, long heard) {
    long now = System.nanoTime();
    sent.acknowledgedNanos = now;
    spareBuffers.add(unanswered.remove().encoded);
    acknowledgedWinners.set(feed, sent.winnersAfter);
    sent.waits.forEach(w -> sent.recordSinceDue(w.dueToAcknowledged, now));
    if (sent.rows <= Waits.SMALL_ROWS) {
      sent.waits.forEach(w -> w.smallStatements.record(now - sent.sentNanos, 1));
    }
    if (!sent.again) {
      figures.bystanders.record("a statement", now - sent.sentNanos);
    }
    figures.statements.increment();
    if (heard != sent.rows) {
      figures.wrong("feed " + feed + " sent " + sent.rows + " rows, and heard " + heard);
    }
  }

  private Sent encode(Way way, Pace pace, int count) {
    Sent sent = new Sent();
    sent.rows = count;
    sent.firstDueNanos = pace.dueNanos(feed, rows.rows());
    sent.lastDueNanos = pace.dueNanos(feed, rows.rows() + count - 1);
    Bytes encoded = spareBuffers.isEmpty() ? new Bytes() : spareBuffers.remove();
    sent.encoded = encoded;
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
