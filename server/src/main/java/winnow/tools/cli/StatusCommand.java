package winnow.tools.cli;

import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** {@code winnow status}. */
@Command(
    name = "status",
    description = "Shows the nodes, the watermark, what holds it back, and the copies.",
    footer = {
      "%nExamples:",
      "  winnow status --url postgresql://winnow@db1:5433,db2:5433/winnow",
      "  winnow status --may-stop-zone b"
    })
final class StatusCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin Endpoint endpoint = new Endpoint();

  @ArgGroup @Nullable Candidate candidate;

  /** What an operator would like to stop. */
  static final class Candidate {
    @Option(
        names = "--may-stop-node",
        paramLabel = "ID",
        description = "Only says whether the others would serve without it. Exits with 1 if not.")
    int node;

    @Option(
        names = "--may-stop-zone",
        paramLabel = "ZONE",
        description = "The same for all nodes of a zone.")
    String zone = "";
  }

  @Override
  public Integer call() throws SQLException {
    PrintWriter out = spec.commandLine().getOut();
    try (Connection connection = WaitingNodes.connectOrExplain(endpoint);
        Statement statement = connection.createStatement()) {
      if (candidate != null) {
        return mayStop(out, statement, candidate) ? 0 : 1;
      }
      try (ResultSet c = statement.executeQuery("SELECT * FROM sys.coverage")) {
        c.next();
        out.printf(
            "Watermark  %,d (%,d winners, %,d excluded), %,d rows and %,d ms behind%n",
            c.getLong("watermark"),
            c.getLong("winners"),
            c.getLong("excluded"),
            c.getLong("numbered") - c.getLong("watermark"),
            c.getLong("age_ms"));
        out.printf("Held by    %s%n", orElse(c.getString("held_back_by"), "nothing"));
        out.printf(
            "Copies     %d wanted, for F = %d; nodes that may be lost now: %d%n",
            c.getLong("copies"), c.getLong("tolerance"), c.getLong("may_lose"));
        out.printf(
            "Repairs    %,d copies missing, %,d extents moving; copies, voters and key shards are %s%n",
            c.getLong("missing_copies"),
            c.getLong("repairing"),
            c.getBoolean("settled") ? "in place" : "not in place");
        out.printf("Alarms     %s%n", orElse(c.getString("alarms"), "none"));
      }
      printStorage(out, statement);
      print(
          out,
          statement,
          """
          SELECT id AS node, rtrim(sql || ' ' || local_name) AS address, n.zone,
            CASE WHEN NOT up THEN 'down' WHEN restarting THEN 'restarting'
                 WHEN NOT writable THEN 'not writable' WHEN lagging <> '' THEN 'lagging'
                      WHEN phase = 'active' THEN 'up' ELSE phase END AS state,
            CASE WHEN leader THEN 'leader' WHEN voter THEN 'voter' ELSE '' END AS ledger,
            extents, rows_held, key_ranges,
                 CASE WHEN may_stop THEN 'yes' ELSE 'no' END AS may_stop, release
          FROM sys.nodes n LEFT JOIN sys.stops s ON s.node = id ORDER BY id
          """);
      out.flush();
      printTables(out, statement);
    }
    out.flush();
    return 0;
  }

  private static void printStorage(PrintWriter out, Statement statement) throws SQLException {
    try (ResultSet storage = statement.executeQuery("SELECT * FROM sys.storage")) {
      while (storage.next()) {
        long seconds = storage.getLong("checkpoint_age_ms") / 1000;
        String last =
            storage.getLong("checkpoint") == 0
                ? "no checkpoint after %,d s".formatted(seconds)
                : "checkpoint %s at watermark %,d is %,d s old"
                    .formatted(
                        storage.getLong("checkpoint"),
                        storage.getLong("checkpoint_watermark"),
                        seconds);
        String problem = storage.getString("problem");
        out.printf(
            "Storage    %s: %s%s%n",
            storage.getString("url"), last, problem.isEmpty() ? "" : "; " + problem);
      }
    } catch (SQLException refusal) {
      // A node of 0.7.0 has no such table, and not every role may read it.
      if (!SqlState.UNDEFINED_TABLE.code().equals(refusal.getSQLState())
          && !SqlState.INSUFFICIENT_PRIVILEGE.code().equals(refusal.getSQLState())) {
        throw refusal;
      }
    }
  }

  private static void printTables(PrintWriter out, Statement statement) throws SQLException {
    try {
      print(
          out, statement, "SELECT name, winners, excluded, extents FROM sys.tables ORDER BY name");
    } catch (SQLException refusal) {
      // The second is that of a ledger which has lost entries. The lines above tell of both.
      if (!SqlState.UNAVAILABLE.code().equals(refusal.getSQLState())
          && !SqlState.DATA_CORRUPTED.code().equals(refusal.getSQLState())) {
        throw refusal;
      }
      out.printf("%nTables are not listed while this node cannot read the ledger.%n");
    }
  }

  private static boolean mayStop(PrintWriter out, Statement statement, Candidate asked)
      throws SQLException {
    String name = asked.zone.isEmpty() ? "node " + asked.node : "zone " + asked.zone;
    try (ResultSet stops = statement.executeQuery("SELECT * FROM sys.stops")) {
      while (stops.next()) {
        if (stops.getInt("node") == asked.node
            && (asked.node != 0 || stops.getString("zone").equals(asked.zone))) {
          boolean may = stops.getBoolean("may_stop");
          out.println(
              name
                  + (may ? " may stop now" : " must not stop now: " + stops.getString("obstacle")));
          out.flush();
          return may;
        }
      }
    }
    throw new WinnowException(SqlState.UNDEFINED_OBJECT, "the cluster has no " + name);
  }

  private static void print(PrintWriter out, Statement statement, String query)
      throws SQLException {
    List<String[]> lines = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery(query)) {
      int[] widths = new int[rows.getMetaData().getColumnCount()];
      for (boolean header = true; header || rows.next(); header = false) {
        String[] cells = new String[widths.length];
        for (int i = 0; i < cells.length; i++) {
          cells[i] = header ? rows.getMetaData().getColumnLabel(i + 1) : rows.getString(i + 1);
          widths[i] = Math.max(widths[i], cells[i].length());
        }
        lines.add(cells);
      }
      out.println();
      for (String[] cells : lines) {
        StringBuilder line = new StringBuilder();
        for (int i = 0; i < cells.length; i++) {
          line.append(cells[i]).repeat(' ', widths[i] - cells[i].length() + 2);
        }
        out.println(line.toString().stripTrailing());
      }
    }
  }

  private static String orElse(String text, String whenEmpty) {
    return text.isEmpty() ? whenEmpty : text;
  }
}
