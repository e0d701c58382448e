package winnow.lab.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.postgresql.copy.CopyIn;
import winnow.lab.cluster.Client;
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
  /** Ten seconds' rows fall due in one second. This one is a matter of {@link Pace}. */
  BURST,
  /** A further feed resends the oldest keys as fast as it can. */
  REPLAY,
  /** The same, but in no order, so that each key lies in another part of the key index. */
  SCATTER,
  /** The same, in one COPY. */
  SCATTER_COPY,
  /** A further feed resends one key as fast as it can. */
  HOT_KEY,
  /** One COPY of new rows goes into another table. */
  GIANT_COPY;

  static final String GIANT_TABLE = "trades_giant";
  private static final int STATEMENT_ROWS = 50_000;
  private static final int GIANT_TIMEOUT_SECONDS = 3600;

  /** Returns how many further duplicates it sent to {@code trades}. */
  long apply(
      Target target, Workload workload, long rows, IntToLongFunction acknowledged, Figures figures)
      throws SQLException {
    long start = System.nanoTime();
    try (Client client = new Client(target.endpoints(), 0, GIANT_TIMEOUT_SECONDS)) {
      switch (this) {
        case NONE, BURST -> {
          return 0;
        }
        case KILL, KILL_LEADER -> {
          kill(target);
          return 0;
        }
        case REPLAY, SCATTER, SCATTER_COPY, HOT_KEY ->
            resend(client, workload, rows, acknowledged, figures);
        case GIANT_COPY -> {
          client.execute(workload.createTable(GIANT_TABLE));
          long stored = client.once(connection -> copy(connection, workload, rows));
          figures.check("the giant COPY's winners", stored, rows);
        }
      }
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    System.out.printf(
        "%s: %,d rows in %.1f s, %,.0f a second%n", this, rows, seconds, rows / seconds);
    return this == GIANT_COPY ? 0 : rows;
  }

  private void kill(Target target) throws SQLException {
    ProcessCluster cluster = target.own();
    if (cluster == null) {
      throw new IllegalArgumentException("only nodes that the benchmark started can be killed");
    }
    int leader = SystemTables.leader(target.endpoints());
    int victim = this == KILL_LEADER ? leader : (leader + 1) % cluster.nodes();
    System.out.printf("Killing node %d%s%n", victim, victim == leader ? ", the leader" : "");
    cluster.kill(victim);
  }

  private void resend(
      Client client, Workload workload, long rows, IntToLongFunction acknowledged, Figures figures)
      throws SQLException {
    Trade trade = new Trade();
    Bytes encoded = new Bytes();
    SplittableRandom random = new SplittableRandom(rows);
    int feed = 0;
    long ordinal = 0;
    long statementRows = this == SCATTER_COPY ? rows : STATEMENT_ROWS;
    for (long sent = 0; sent < rows; sent += statementRows) {
      long count = Math.min(statementRows, rows - sent);
      encoded.truncate(0);
      for (int i = 0; i < count; i++) {
        // Trying again makes every row as likely, since the first feed is the largest.
        for (boolean old = this == REPLAY || this == HOT_KEY; !old; ) {
          feed = random.nextInt(workload.shape().feeds());
          ordinal = random.nextLong(1 + acknowledged.applyAsLong(0) / 2);
          old = workload.tableOf(feed) == 0 && ordinal <= acknowledged.applyAsLong(feed) / 2;
        }
        // The older half of each feed in turn, and round again if that is too few.
        while (workload.tableOf(feed) != 0 || ordinal >= (acknowledged.applyAsLong(feed) + 1) / 2) {
          feed = (feed + 1) % workload.shape().feeds();
          ordinal = 0;
        }
        Way.CSV.encode(workload, workload.winner(feed, ordinal, trade), encoded);
        ordinal += this == REPLAY ? 1 : 0;
      }
      long failures = client.failures();
      client.retrying(connection -> Way.CSV.send(connection, "trades", encoded));
      figures.rowsSentAgain.add((client.failures() - failures) * count);
    }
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
