package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Endpoints;
import winnow.node.EmbeddedNode;
import winnow.tools.backup.Commands;

/**
 * Types the guide's examples into one node, as printed. The other pages may read the first day's
 * tables, and change only their own. A block of the kind {@code text} is not run.
 */
class GuideTest {
  private static final Path GUIDE = Path.of("../docs/guide");
  private static final String FIRST_DAY = "first-day.md";

  /** These need a broker, a bucket or another language. */
  private static final Set<String> NOT_RUN =
      Set.of("clients.md", "fields.md", "kafka.md", "sinks.md");

  private static final Pattern BLOCK = Pattern.compile("(?s)```(\\w+)\n(.*?)```");

  /** A statement, its end, and the rows or the error that a comment on that line promises. */
  private static final Pattern STATEMENT =
      Pattern.compile("(?s)(.*?)(?:;|(\\w+) (\\\\gset))(?: +-- (ERROR )?([^\n]*))?\n");

  private static final Pattern FILE = Pattern.compile("(?s)cat > (\\S+) <<EOF\n(.*?)EOF\n");
  private static final Pattern COMMAND = Pattern.compile("\\$ \\./winnow (.*)\n([^$]*)");

  /** A command prints one every five seconds. */
  private static final Pattern PROGRESS = Pattern.compile("(?m)^\\[[#.]{30}] .* rows/s .*\n");

  @TempDir Path folder;
  private final Map<String, String> variables = new HashMap<>();
  private String lastStatement = "";
  private int answers;

  @Test
  void theExamplesGiveTheAnswersThatTheyShow() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(folder);
        Stream<Path> pages = Files.list(GUIDE)) {
      type(FIRST_DAY, node.endpoints());
      for (String page : pages.map(path -> path.getFileName().toString()).sorted().toList()) {
        if (!page.equals(FIRST_DAY) && !NOT_RUN.contains(page)) {
          type(page, node.endpoints());
        }
      }
      assertThat(answers).isGreaterThanOrEqualTo(25);
    }
  }

  /**
   * The last query of amendments.md must fail once a version that it would subtract has expired.
   */
  private void expireTheAmendedRows(Connection db) throws SQLException {
    execute(db, withVariables("ALTER TABLE events EXPIRE BEFORE :close"));
    assertThat(Refusal.refused("22P02", db, lastStatement))
        .containsPattern("version of T[12] has expired");
  }

  private void type(String page, Endpoints node) throws IOException, SQLException {
    variables.clear();
    try (Connection db = node.connect(0)) {
      for (MatchResult block : all(BLOCK, Files.readString(GUIDE.resolve(page)))) {
        switch (block.group(1)) {
          case "sql" -> runStatements(block.group(2), db);
          case "sh" -> writeFiles(block.group(2));
          case "console" -> runCommands(block.group(2), node);
          default -> {}
        }
      }
      if (page.equals("amendments.md")) {
        expireTheAmendedRows(db);
      }
    }
  }

  private void runStatements(String block, Connection db) throws SQLException {
    assertThat(STATEMENT.matcher(block).replaceAll("")).as("left after the statements").isEmpty();
    for (MatchResult step : all(STATEMENT, block)) {
      String sql = withVariables(step.group(1));
      if (step.group(3) != null) {
        variables.put(step.group(2), rows(db, sql + step.group(2)).getFirst());
      } else if (step.group(5) == null) {
        execute(db, sql);
      } else if (step.group(4) != null) {
        Refusal.refused(step.group(5), db, sql);
      } else {
        assertThat(String.join("  ", rows(db, sql))).as(sql).isEqualTo(step.group(5));
        answers++;
      }
      lastStatement = sql;
    }
  }

  private String withVariables(String sql) {
    for (Map.Entry<String, String> variable : variables.entrySet()) {
      sql = sql.replace(":" + variable.getKey(), variable.getValue());
    }
    return sql;
  }

  private void writeFiles(String block) throws IOException {
    for (MatchResult file : all(FILE, block)) {
      Files.writeString(folder.resolve(file.group(1)), file.group(2));
    }
  }

  private void runCommands(String block, Endpoints node) {
    List<MatchResult> commands = all(COMMAND, block);
    assertThat(commands).as(block).isNotEmpty();
    for (MatchResult command : commands) {
      Object[] words =
          Stream.of(command.group(1).split(" "))
              .map(word -> word.endsWith(".csv") ? folder.resolve(word).toString() : word)
              .toArray();
      String said = PROGRESS.matcher(Commands.run(node, words)).replaceAll("");
      assertThat(said).isEqualTo(command.group(2) + "exit 0");
      answers++;
    }
  }

  private static List<MatchResult> all(Pattern pattern, String text) {
    return pattern.matcher(text).results().toList();
  }
}
