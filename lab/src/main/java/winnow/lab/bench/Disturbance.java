package winnow.lab.bench;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import org.postgresql.copy.CopyIn;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.lab.cluster.SystemTables;
import winnow.lab.larchmere.Bytes;
import winnow.lab.larchmere.Trade;
import winnow.lab.larchmere.Way;
import winnow.lab.larchmere.Workload;

/** What happens to a run at its peak. The figures go on describing the ordinary feeds. */
enum Disturbance {
  NONE,
  KILL,
  KILL_LEADER,
  /** The nodes of the leader's zone are paused, and go on 15 s later. */
  PAUSE_ZONE,
  /** They are killed, and started again 15 s later. */
  KILL_ZONE,
  /** {@code winnow cluster restart}. */
  RESTART,
  /** Rows fall due ten times as fast. This one is a matter of {@link Pace}. */
  BURST,
  /** Further connections resend the table's first rows, a few with other values. */
  REPLAY,
  /**
   * One connection resends old keys in no order, so that each key lies in another part of the key
   * index.
   */
  SCATTER,
  /** The same, in one COPY. */
  SCATTER_COPY,
  /** A further feed resends one key as fast as it can. */
  HOT_KEY,
  /** One COPY of new rows goes into another table. */
  GIANT_COPY;

  static final String GIANT_TABLE = "trades_giant";
  private static final long ZONE_AWAY_MILLIS = 15_000;
  private static final int STATEMENT_ROWS = 50_000;
  private static final int GIANT_TIMEOUT_SECONDS = 3600;

  /**
   * @param rows 0 for the usual number
   * @param at the part of the phase that has passed
   */
  record Strike(Disturbance kind, long rows, double at) {
    static final Strike NONE = new Strike(Disturbance.NONE, 0, Phase.PEAK);
    private static final long USUAL_ROWS = 5_000_000;

    /** The rows that fall due in a burst, if this is one. */
    long burstRows(long rate) {
      return kind != BURST ? 0 : rows > 0 ? rows : rate * Pace.OpenLoop.BURST_FACTOR;
    }

    /** Every load machine has its share of a replay. The first makes any other disturbance. */
    void apply(Target target, Workload workload, Replay replay, boolean firstPart, Figures figures)
        throws SQLException {
      if (firstPart || kind == REPLAY) {
        kind.apply(target, workload, rows > 0 ? rows : USUAL_ROWS, replay, figures);
      }
    }
  }

  private void apply(Target target, Workload workload, long rows, Replay replay, Figures figures)
      throws SQLException {
    long start = System.nanoTime();
    long before = replay.sent.sum();
    switch (this) {
      case NONE, BURST -> {
        return;
      }
      case KILL, KILL_LEADER -> {
        kill(target);
        return;
      }
      case PAUSE_ZONE, KILL_ZONE -> {
        loseZone(target, figures.bystanders);
        return;
      }
      case RESTART -> {
        restart(target, figures.bystanders);
        return;
      }
      case REPLAY -> replay.oldest(rows);
      case SCATTER, SCATTER_COPY -> replay.scattered(rows, this == SCATTER_COPY);
      case HOT_KEY -> replay.oneKey(rows);
      case GIANT_COPY -> {
        try (Client client = new Client(target.endpoints(), 0, GIANT_TIMEOUT_SECONDS)) {
          client.execute(workload.createTable(GIANT_TABLE));
          long stored = client.once(connection -> copy(connection, workload, rows));
          figures.check("the giant COPY's winners", stored, rows);
        }
      }
    }
    long sent = this == GIANT_COPY ? rows : replay.sent.sum() - before;
    double seconds = (System.nanoTime() - start) / 1e9;
    System.out.printf(
        "%s: %,d rows from this machine in %.1f s, %,.0f a second%n",
        this, sent, seconds, sent / seconds);
  }

  private static void restart(Target target, Bystanders bystanders) {
    ProcessCluster cluster = own(target);
    bystanders.begin();
    try {
      System.out.print(cluster.winnow("cluster", "restart", "--dir=" + cluster.dir()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    bystanders.end();
  }

  private void loseZone(Target target, Bystanders bystanders) throws SQLException {
    ProcessCluster cluster = own(target);
    List<Integer> zone = SystemTables.leadersZone(target.endpoints());
    System.out.printf("%s of the nodes %s at %s%n", this, zone, Instant.now());
    bystanders.begin();
    if (this == KILL_ZONE) {
      cluster.kill(Ints.toArray(zone));
    } else {
      zone.forEach(cluster::pause);
    }
    Pause.millis(ZONE_AWAY_MILLIS);
    System.out.println("They return at " + Instant.now());
    if (this == KILL_ZONE) {
      cluster.startTogether(zone);
    } else {
      zone.forEach(cluster::resume);
    }
    Pause.millis(ZONE_AWAY_MILLIS);
    bystanders.end();
  }

  private static ProcessCluster own(Target target) {
    ProcessCluster cluster = target.own();
    if (cluster == null) {
      throw new IllegalArgumentException("only nodes that the benchmark started can be stopped");
    }
    return cluster;
  }

  private void kill(Target target) throws SQLException {
    ProcessCluster cluster = own(target);
    int leader = SystemTables.leader(target.endpoints());
    int victim = this == KILL_LEADER ? leader : (leader + 1) % cluster.nodes();
    System.out.printf("Killing node %d%s%n", victim, victim == leader ? ", the leader" : "");
    cluster.kill(victim);
  }

  private static long copy(Connection connection, Workload workload, long rows)
      throws SQLException {
    CopyIn copy = Way.CSV.beginCopy(connection, GIANT_TABLE);
    Trade trade = new Trade();
    Bytes encoded = new Bytes();
    for (long row = 0; row < rows; row++) {
      Way.CSV.encode(workload, workload.winner(0, row, trade), encoded);
      if ((row + 1) % STATEMENT_ROWS == 0 || row + 1 == rows) {
        Way.write(copy, encoded);
        encoded.truncate(0);
      }
    }
    Way.CSV.endCopy(copy);
    return Sql.number(connection, "SELECT count(*) FROM " + GIANT_TABLE);
  }
}
