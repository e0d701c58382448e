package winnow.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;

/** {@code winnow verify}. It sees keys only as text, so it shares no logic with the key index. */
@Command(
    name = "verify",
    description = "Recomputes every verdict from the raw rows. Exits 0 only if all agree.",
    footer = {"%nExample:", "  winnow verify --spill /var/tmp trades"})
final class VerifyCommand implements Callable<Integer> {
  private static final long SORT_BYTES = 128 << 20;

  private record Subject(String name, String keyColumns, long watermark, long rawRows) {}

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin Endpoint endpoint = new Endpoint();

  @Option(
      names = "--spill",
      paramLabel = "DIR",
      description = "Where the sort keeps its files, about 16 bytes plus the key for each row.")
  Path spill = Path.of(System.getProperty("java.io.tmpdir"));

  @Parameters(paramLabel = "TABLE", description = "Default: all tables.")
  List<String> tables = new ArrayList<>();

  @Override
  public Integer call() throws SQLException, IOException {
    PrintWriter out = spec.commandLine().getOut();
    boolean agree = true;
    try (Connection connection = endpoint.connect();
        Statement statement = connection.createStatement()) {
      for (Subject table : subjects(statement)) {
        statement.execute("SET winnow.as_of = " + table.watermark);
        Audit audit = audit(connection, table);
        long served = number(statement, "SELECT count(*) FROM " + Identifiers.quote(table.name));
        List<String> faults = new ArrayList<>(audit.examples());
        if (audit.rows() != table.rawRows) {
          faults.add("the ledger numbered %,d rows".formatted(table.rawRows));
        }
        if (served != audit.keys()) {
          faults.add("a read of the table counts %,d rows".formatted(served));
        }
        out.printf(
            "%s at watermark %,d: %,d rows, %,d winners, %,d excluded: %s%n",
            table.name,
            table.watermark,
            audit.rows(),
            audit.keys(),
            audit.rows() - audit.keys(),
            faults.isEmpty() ? "all verdicts agree" : "WRONG, for " + audit.wrongKeys() + " keys");
        faults.forEach(fault -> out.println("  " + fault));
        agree &= faults.isEmpty();
      }
    }
    out.flush();
    return agree ? 0 : 1;
  }

  private List<Subject> subjects(Statement statement) throws SQLException {
    // sys.tables shows this node's own state, which a linearizable read first brings up to date.
    number(statement, "SELECT watermark()");
    List<Subject> all = new ArrayList<>();
    try (ResultSet rows =
        statement.executeQuery("SELECT name, key_columns, watermark, raw_rows FROM sys.tables")) {
      while (rows.next()) {
        all.add(
            new Subject(rows.getString(1), rows.getString(2), rows.getLong(3), rows.getLong(4)));
      }
    }
    for (String name : tables) {
      if (all.stream().noneMatch(table -> table.name.equals(name))) {
        throw new WinnowException(SqlState.UNDEFINED_TABLE, "there is no table " + name);
      }
    }
    return all.stream().filter(table -> tables.isEmpty() || tables.contains(table.name)).toList();
  }

  private Audit audit(Connection connection, Subject table) throws SQLException, IOException {
    Audit audit = new Audit();
    try (LineSorter sorter = new LineSorter(spill, SORT_BYTES)) {
      CopyOut lines =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT %s, _seq, _excluded FROM raw.%s) TO STDOUT"
                      .formatted(table.keyColumns, Identifiers.quote(table.name)));
      for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
        sorter.add(line);
      }
      sorter.drain(audit::accept);
    }
    audit.finishKey();
    return audit;
  }

  private static long number(Statement statement, String query) throws SQLException {
    try (ResultSet row = statement.executeQuery(query)) {
      row.next();
      return row.getLong(1);
    }
  }
}
