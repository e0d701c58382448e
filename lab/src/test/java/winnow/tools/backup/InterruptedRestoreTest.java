package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.NOWHERE;
import static winnow.tools.backup.Commands.run;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.tools.client.Progress;

/** Restores that stop midway, and go on. */
class InterruptedRestoreTest {
  private static final String ROWS = "SELECT id, copy, _excluded FROM raw.%s ORDER BY _seq";

  private static ProcessCluster source;
  private static Connection db;
  private static Path backup;

  @TempDir Path dir;

  /** The table b is in two parts. */
  @BeforeAll
  static void backUp(@TempDir Path data) throws IOException, SQLException {
    source = ProcessCluster.start(data.resolve("cluster"), 1);
    db = source.connect(0);
    backup = data.resolve("backup");
    execute(db, "CREATE TABLE a (id int PRIMARY KEY, copy int); INSERT INTO a VALUES (1, 1)");
    execute(
        db, "CREATE TABLE b (id int PRIMARY KEY, copy int); INSERT INTO b VALUES (1, 1), (2, 1)");
    run(source, "backup", backup);
    execute(db, "INSERT INTO b VALUES (1, 2), (3, 1), (4, 1)");
    run(source, "backup", backup);
  }

  @AfterAll
  static void stop() {
    source.close();
  }

  @Test
  void aTableGoesOnAtTheFirstRowThatIsMissing() throws Exception {
    stopAfter("CREATE TABLE", source, List.of("b"), "again");
    execute(db, "INSERT INTO " + working() + " VALUES (1, 1), (2, 1), (1, 2)");
    assertThat(run(source, "restore", backup, "--table=b", "--as=again")).endsWith("exit 0");
    assertThat(rows(db, ROWS.formatted("again"))).isEqualTo(rows(db, ROWS.formatted("b")));
  }

  @Test
  void rowsOfAnEarlierTryThatComeLateAreShutOut() throws Exception {
    stopAfter("CREATE TABLE", source, List.of("b"), "fenced");
    try (Connection late = source.connect(0)) {
      execute(late, "BEGIN; INSERT INTO " + working() + " VALUES (1, 1), (2, 1)");
      Meddling commit =
          new Meddling(
              "count.* FROM (raw.)?restoring",
              () ->
                  assertThatThrownBy(() -> execute(late, "COMMIT"))
                      .isInstanceOf(SQLException.class));
      restore(commit, source, List.of("b"), "fenced");
      assertThat(commit.hasActed()).isTrue();
    }
    assertThat(rows(db, ROWS.formatted("fenced"))).isEqualTo(rows(db, ROWS.formatted("b")));
  }

  @Test
  void twoRestoresOfOneTableUnderOtherNamesKeepApart() throws Exception {
    Meddling other =
        new Meddling("CREATE TABLE", () -> run(source, "restore", backup, "--table=b", "--as=two"));
    restore(other, source, List.of("b"), "one");
    for (String name : List.of("one", "two")) {
      assertThat(rows(db, ROWS.formatted(name))).isEqualTo(rows(db, ROWS.formatted("b")));
    }
  }

  @Test
  void severalTablesGoOnAfterThoseThatAreFinished() throws Exception {
    try (ProcessCluster fresh = ProcessCluster.start(dir, 1);
        Connection restored = fresh.connect(0)) {
      stopAfter("RENAME TO \"a\"", fresh, List.of("a", "b"), null);
      // A scheduled backup may add to the folder meanwhile.
      execute(db, "CREATE TABLE unrelated (id int PRIMARY KEY); INSERT INTO unrelated VALUES (1)");
      run(source, "backup", backup);
      assertThat(run(fresh, "restore", backup, "--table=a,b")).endsWith("exit 0");
      for (String name : List.of("a", "b")) {
        assertThat(rows(restored, ROWS.formatted(name))).isEqualTo(rows(db, ROWS.formatted(name)));
      }
      execute(restored, "DROP TABLE a");
      execute(
          restored, "CREATE TABLE a (id int PRIMARY KEY, copy int); INSERT INTO a VALUES (1, 1)");
      assertThat(run(fresh, "restore", backup, "--table=a,b")).contains("exists already");
    }
  }

  @Test
  void aViewWithASavedTablesNameStopsAWholeRestoreBeforeItBegins() throws Exception {
    try (ProcessCluster fresh = ProcessCluster.start(dir, 1);
        Connection restored = fresh.connect(0)) {
      execute(restored, "CREATE VIEW b AS SELECT 1 AS id");
      assertThat(run(fresh, "restore", backup)).endsWith("exit 1");
      execute(restored, "DROP VIEW b");
      assertThat(run(fresh, "restore", backup)).endsWith("exit 0");
    }
  }

  @Test
  void halfARestoreIsNotTakenForThatOfAnAncestor() throws Exception {
    Path later = dir.resolve("later");
    try (ProcessCluster heir = ProcessCluster.start(dir.resolve("heir"), 1)) {
      assertThat(run(heir, "restore", backup)).endsWith("exit 0");
      assertThat(run(heir, "backup", later)).endsWith("exit 0");
    }
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 1);
        BackupCrew crew = Commands.crew(fresh, stoppingAfter("restore_behind"))) {
      assertThatThrownBy(
              () -> new Restore(later, List.of(), NOWHERE).into(crew, null, new Progress(NOWHERE)))
          .hasMessage("stopped");

      assertThat(run(fresh, "restore", backup)).contains("a part of another backup", "exit 1");
      assertThat(run(fresh, "restore", later)).contains("b: 4 winners", "exit 0");
    }
  }

  private static String working() throws SQLException {
    String newest =
        "SELECT table_name FROM sys.columns WHERE table_name LIKE 'restoring%' ORDER BY table_id DESC";
    return rows(db, newest).getFirst();
  }

  private static void stopAfter(
      String statement, ProcessCluster into, List<String> tables, String as) {
    assertThatThrownBy(() -> restore(stoppingAfter(statement), into, tables, as))
        .hasMessage("stopped");
  }

  private static Meddling stoppingAfter(String statement) {
    return new Meddling(
        statement,
        () -> {
          throw new SQLException("stopped", "57014");
        });
  }

  private static void restore(
      Meddling meddling, ProcessCluster into, List<String> tables, String as)
      throws SQLException, IOException {
    try (BackupCrew crew = Commands.crew(into, meddling)) {
      new Restore(backup, tables, NOWHERE).into(crew, as, new Progress(NOWHERE));
    }
  }
}
