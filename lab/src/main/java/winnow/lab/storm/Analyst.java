package winnow.lab.storm;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.random.RandomGenerator;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import winnow.lab.cluster.Sql;

/** One reader of a storm. It times out, stalls and hangs up as well as reading to the end. */
record Analyst(Storm storm, int node, RandomGenerator random) {
  private static final long MAX_READ_BYTES = 64 << 20;
  private static final int STALL_MILLIS = 3000;

  /** A report that is heavy enough to spill or shuffle, and whose answer is known. */
  private static final String KNOWN =
      "SELECT count(*), sum(c) FROM (SELECT t, count(*) AS c FROM narrow GROUP BY 1) g";

  void run() throws InterruptedException {
    while (storm.rages()) {
      boolean known = random.nextInt(10) == 0;
      String query = known ? KNOWN : storm.grammar().query(random);
      try (Connection connection = storm.endpoints().connect(node)) {
        int seconds = 1 + random.nextInt(storm.longestSeconds());
        Sql.execute(connection, "SET statement_timeout = '" + seconds + "s'");
        Sql.execute(connection, "SET winnow.cache = " + random.nextBoolean());
        storm.count(known ? check(connection) : read(connection, query));
      } catch (SQLException failure) {
        storm.failed(query, failure);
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
