package winnow.query.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A file of queries, one a line, each followed by the answer that PostgreSQL 15 gave. A WITH line
 * goes before all later queries, and SET TIME ZONE applies to them.
 *
 * <p>To record new queries, run {@link #main} with the JDBC URL of a database under COLLATE "C",
 * then the files.
 */
final class Transcript {
  private static final String ANSWER = "  --> ";
  private static final String ZONE = "SET TIME ZONE ";
  private static final int MAX_SHOWN_ROWS = 5;

  record Entry(int line, String with, String query, String zone, String answer) {
    String sql() {
      return with + " " + query;
    }
  }

  private Transcript() {}

  static List<Entry> read(List<String> lines) {
    List<Entry> entries = new ArrayList<>();
    String with = "";
    String zone = "UTC";
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i);
      with = line.startsWith("WITH") ? line : with;
      zone = line.startsWith(ZONE) ? line.substring(ZONE.length()) : zone;
      if (line.startsWith("SELECT")) {
        boolean answered = i + 1 < lines.size() && lines.get(i + 1).startsWith(ANSWER);
        entries.add(
            new Entry(
                i, with, line, zone, answered ? lines.get(i + 1).substring(ANSWER.length()) : ""));
      }
    }
    return entries;
  }

  /** The types, then the rows, or a digest of them if they are many. */
  static String answer(List<String> types, List<List<String>> rows) {
    String text =
        rows.stream().map(row -> "(" + String.join("|", row) + ")").collect(Collectors.joining());
    return String.join(",", types)
        + " "
        + (rows.size() <= MAX_SHOWN_ROWS
            ? text
            : rows.size() + " rows " + Hashing.farmHashFingerprint64().hashString(text, UTF_8));
  }

  public static void main(String[] arguments) throws IOException, SQLException {
    try (Connection postgres = DriverManager.getConnection(arguments[0]);
        Statement statement = postgres.createStatement()) {
      for (String file : List.of(arguments).subList(1, arguments.length)) {
        List<String> lines = new ArrayList<>(Files.readAllLines(Path.of(file)));
        lines.removeIf(line -> line.startsWith(ANSWER));
        for (Entry entry : read(lines).reversed()) {
          statement.execute(ZONE + "'" + entry.zone + "'");
          lines.add(entry.line + 1, ANSWER + ask(statement, entry.sql()));
        }
        Files.write(Path.of(file), lines);
      }
    }
  }

  private static String ask(Statement statement, String sql) {
    try (ResultSet result = statement.executeQuery(sql)) {
      List<String> types = new ArrayList<>();
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        types.add(result.getMetaData().getColumnTypeName(i).replace("bpchar", "char"));
      }
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= types.size(); i++) {
          row.add(String.valueOf(result.getString(i)));
        }
        rows.add(row);
      }
      return answer(types, rows);
    } catch (SQLException failure) {
      return "error " + failure.getSQLState();
    }
  }
}
