package winnow.lab.heavy;

import com.google.common.base.Splitter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Sql;

/** Times queries at one watermark, and prints each line as soon as it is known. */
final class Stopwatch implements AutoCloseable {
  private static final String METERS =
      "SELECT sum(value) FILTER (WHERE name = 'winnow.process.cpu.millis')::bigint,"
          + " coalesce(sum(value) FILTER (WHERE name = 'winnow.link.sent.bytes'), 0)::bigint FROM sys.meters";

  /** Compares an answer with what other queries give. */
  interface Check {
    boolean passes(List<String> rows) throws SQLException;
  }

  private record Spent(long cpuMillis, long bytes) {}

  private final List<Connection> nodes = new ArrayList<>();
  private final Connection connection;
  private final int repeats;
  private final Pattern wanted;
  private int failures;

  Stopwatch(Endpoints endpoints, int repeats, int timeoutSeconds, Pattern wanted)
      throws SQLException {
    this.repeats = repeats;
    this.wanted = wanted;
    for (int node = 0; node < endpoints.size(); node++) {
      nodes.add(endpoints.connect(node));
    }
    connection = endpoints.connect(endpoints.size() - 1, 2 * timeoutSeconds);
    Sql.execute(connection, "SET winnow.cache = off");
    Sql.execute(connection, "SET statement_timeout = '" + timeoutSeconds + "s'");
    Sql.execute(connection, "SET winnow.as_of = " + Sql.number(connection, "SELECT watermark()"));
  }

  List<String> rows(String sql) throws SQLException {
    return Sql.rows(connection, sql);
  }

  long number(String sql) throws SQLException {
    return Sql.number(connection, sql);
  }

  /** A query that fails or is wrong does not end the run. */
  void time(String title, String sql, Check check) {
    if (!wanted.matcher(title).find()) {
      return;
    }
    System.out.printf("%-28s", title);
    try {
      Set<List<String>> answers = new HashSet<>();
      Spent before = new Spent(0, 0);
      for (int run = 0; run < repeats; run++) {
        before = run == repeats - 1 ? spent() : before;
        long start = System.nanoTime();
        List<String> rows = rows(sql);
        System.out.printf("%8.3f", (System.nanoTime() - start) / 1e9);
        System.out.flush();
        answers.add(rows);
      }
      Spent after = spent();
      System.out.printf(
          " s; the last took %7.2f CPU-s and %7.1f MB; ",
          (after.cpuMillis - before.cpuMillis) / 1e3, (after.bytes - before.bytes) / 1e6);
      List<String> answer = answers.iterator().next();
      boolean right = answers.size() == 1 && check.passes(answer);
      failures += right ? 0 : 1;
      System.out.println(
          (right ? "right: " : "WRONG: ")
              + (answer.size() == 1 ? answer.getFirst() : answer.size() + " rows"));
    } catch (SQLException failure) {
      failures++;
      System.out.println(" FAILED: " + failure.getMessage());
    }
  }

  private Spent spent() throws SQLException {
    long cpuMillis = 0;
    long bytes = 0;
    for (Connection node : nodes) {
      List<String> meters = Splitter.on('|').splitToList(Sql.rows(node, METERS).getFirst());
      cpuMillis += Long.parseLong(meters.getFirst());
      bytes += Long.parseLong(meters.getLast());
    }
    return new Spent(cpuMillis, bytes);
  }

  int failures() {
    return failures;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
    for (Connection node : nodes) {
      node.close();
    }
  }
}
