package winnow.lab.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;

/**
 * Counts elections, nodes marked down and standstills of the watermark, by asking one node what it
 * knows. The node's own counters catch what falls between two samples.
 */
final class Steadiness {
  private static final int SAMPLE_MILLIS = 250;
  static final long PATIENCE_NANOS = 2_000_000_000;
  private static final String TERM = "winnow.ledger.term";
  private static final String MARKED_DOWN = "winnow.nodes.marked.down";

  /** Since the last {@link #begin}. */
  record Counts(long elections, long markedDown, long standstillMillis, long unanswered) {
    @Override
    public String toString() {
      return "%d elections, %d nodes marked down, watermark still for at most %d ms%s"
          .formatted(
              elections,
              markedDown,
              standstillMillis,
              unanswered == 0 ? "" : " (" + unanswered + " samples failed)");
    }
  }

  private record Sample(int node, String leader, Set<String> down, Map<String, Long> meters) {
    long growth(Sample before, String meter) {
      boolean comparable = meter.equals(TERM) || node == before.node;
      Long from = before.meters.get(meter);
      return from != null && comparable ? meters.getOrDefault(meter, from) - from : 0;
    }
  }

  private Sample last = new Sample(-1, "", Set.of(), Map.of());
  private long leaderChanges;
  private long terms;
  private long downsSampled;
  private long downsCounted;
  private long unanswered;
  private long watermark;
  private long movedNanos;
  private long standstillNanos;
  private boolean expectsMovement;

  synchronized void begin() {
    leaderChanges = terms = downsSampled = downsCounted = unanswered = standstillNanos = 0;
    movedNanos = System.nanoTime();
    expectsMovement = true;
  }

  /** Every row that was sent has been seen, so the watermark may rest. */
  synchronized void rest() {
    noteStandstill();
    expectsMovement = false;
  }

  /** Any answer with a higher watermark shows that it has moved. */
  synchronized void saw(long seen) {
    if (seen > watermark) {
      noteStandstill();
      watermark = seen;
      movedNanos = System.nanoTime();
    }
  }

  private void noteStandstill() {
    if (expectsMovement) {
      standstillNanos = Math.max(standstillNanos, System.nanoTime() - movedNanos);
    }
  }

  synchronized Counts counts() {
    noteStandstill();
    return new Counts(
        Math.max(leaderChanges, terms),
        Math.max(downsSampled, downsCounted),
        standstillNanos / 1_000_000,
        unanswered);
  }

  /** The SQL addresses of the nodes that are marked down. */
  synchronized Set<String> down() {
    return last.down();
  }

  /** Samples until it is interrupted. A node without news may be the one that is cut off. */
  void follow(Client client) {
    long arrivedNanos = System.nanoTime();
    while (!Thread.currentThread().isInterrupted()) {
      Pause.millis(SAMPLE_MILLIS);
      if (isStillSince(arrivedNanos)) {
        client.moveOn();
        arrivedNanos = System.nanoTime();
      }
      sample(client);
    }
  }

  private synchronized boolean isStillSince(long nanos) {
    return expectsMovement && System.nanoTime() - Math.max(nanos, movedNanos) > PATIENCE_NANOS;
  }

  void sample(Client client) {
    try {
      add(client.once(connection -> read(connection, client.node())));
    } catch (SQLException _) {
      synchronized (this) {
        unanswered++;
      }
    }
  }

  private Sample read(Connection connection, int node) throws SQLException {
    Map<String, Long> meters = new HashMap<>();
    for (String row :
        Sql.rows(
            connection,
            "SELECT name, value FROM sys.meters WHERE name IN ('winnow.watermark', '%s', '%s')"
                .formatted(TERM, MARKED_DOWN))) {
      meters.put(row.split("\\|")[0], Long.parseLong(row.split("\\|")[1]));
    }
    saw(meters.getOrDefault("winnow.watermark", 0L));
    String leader = "";
    Set<String> down = new HashSet<>();
    List<String> rows =
        Sql.rows(
            connection,
            "SELECT \"sql\", CASE WHEN up THEN 'leads' ELSE 'down' END FROM sys.nodes"
                + " WHERE leader OR NOT up");
    for (String row : rows) {
      if (row.endsWith("down")) {
        down.add(row.substring(0, row.indexOf('|')));
      } else {
        leader = row;
      }
    }
    return new Sample(node, leader, down, meters);
  }

  private synchronized void add(Sample now) {
    String leader = now.leader().isEmpty() ? last.leader() : now.leader();
    leaderChanges += last.leader().isEmpty() || leader.equals(last.leader()) ? 0 : 1;
    terms += now.growth(last, TERM);
    downsSampled += now.down().stream().filter(node -> !last.down().contains(node)).count();
    downsCounted += now.growth(last, MARKED_DOWN);
    last = new Sample(now.node(), leader, now.down(), now.meters());
  }
}
