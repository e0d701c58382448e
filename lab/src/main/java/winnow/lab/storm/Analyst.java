package winnow.lab.storm;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import winnow.lab.cluster.Sql;

/** One reader of a storm. It times out, stalls and hangs up as well as reading to the end. */
final class Analyst {
  private static final long MAX_READ_BYTES = 64 << 20;
  private static final int STALL_MILLIS = 3000;

  /** A report that is heavy enough to spill or shuffle, and whose answer is known. */
  private static final String KNOWN =
      "SELECT count(*), sum(c) FROM (SELECT t, count(*) AS c FROM narrow GROUP BY 1) g";

  private final Storm storm;
  private final int node;
  private final RandomGenerator random;
  private long stalledNanos;

  Analyst(Storm storm, int node, RandomGenerator random) {
    this.storm = storm;
    this.node = node;
    this.random = random;
  }

  void run() throws InterruptedException {
    while (storm.rages()) {
      boolean known = random.nextInt(10) == 0;
      String query = known ? KNOWN : storm.grammar().query(random);
      int seconds = 1 + random.nextInt(storm.longestSeconds());
      long deadline = System.nanoTime() + TimeUnit.DAYS.toNanos(1);
      stalledNanos = 0;
      try (Connection connection = storm.endpoints().connect(node)) {
        Sql.execute(connection, "SET statement_timeout = '" + seconds + "s'");
        Sql.execute(connection, "SET winnow.cache = " + random.nextBoolean());
        deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        storm.count(known ? check(connection) : read(connection, query));
      } catch (SQLException failure) {
        storm.failed(query, failure, System.nanoTime() - deadline - stalledNanos);
      }
    }
  }

  private String check(Connection connection) throws SQLException {
    String answer = Sql.rows(connection, KNOWN).getFirst();
    if (!answer.equals(storm.rows() + "|" + storm.rows())) {
      storm.broke("a report gave " + answer);
    }
    return "answered, and checked";
  }

  private String read(Connection connection, String query)
      throws SQLException, InterruptedException {
    CopyOut rows =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query + ") TO STDOUT");
    long bytes = 0;
    for (byte[] row; (row = rows.readFromCopy()) != null; ) {
      if (bytes == 0 && random.nextInt(8) == 0) {
        Thread.sleep(STALL_MILLIS);
        stalledNanos = TimeUnit.MILLISECONDS.toNanos(STALL_MILLIS);
      }
      bytes += row.length;
      if (bytes > MAX_READ_BYTES) {
        connection.abort(Runnable::run);
        return "hung up";
      }
    }
    return "answered";
  }
}
