package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.NOWHERE;
import static winnow.tools.backup.Commands.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.tools.client.Progress;

/** Whole restores while the old cluster and the new one have lives of their own. */
class StandbyRestoreTest {
  private static ProcessCluster source;
  private static Connection db;

  @TempDir Path dir;

  @BeforeAll
  static void start(@TempDir Path data) throws IOException, SQLException {
    source = ProcessCluster.start(data, 1);
    db = source.connect(0);
    execute(db, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
  }

  @AfterAll
  static void stop() {
    source.close();
  }

  @Test
  void anInterruptedRestoreEndsItsOwnBackupAfterLaterOnes() throws Exception {
    Path backup = dir.resolve("backup");
    run(source, "backup", backup);
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 1);
        Connection restored = fresh.connect(0)) {
      restoreInPart(fresh, backup);
      execute(db, "INSERT INTO t VALUES (2)");
      run(source, "backup", backup);
      execute(db, "ALTER TABLE t RENAME TO later");
      run(source, "backup", backup);

      assertThat(run(fresh, "restore", backup)).contains("an earlier run").endsWith("exit 0");
      assertThat(rows(restored, "SELECT id FROM t")).containsExactly("1");
      assertThat(run(fresh, "restore", backup))
          .contains("has finished the restore of an earlier run")
          .endsWith("exit 1");
    }
  }

  @Test
  void aStandbyKeepsItsOwnChangesBesideTheBackups() throws Exception {
    Path backup = dir.resolve("backup");
    run(source, "backup", backup);
    String changes = "SELECT statement FROM sys.changes ORDER BY number";
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 1);
        Connection standby = fresh.connect(0)) {
      execute(standby, "CREATE ROLE keeper LOGIN");
      execute(standby, "GRANT admin TO keeper");
      List<String> both = new ArrayList<>(rows(standby, changes));
      both.addAll(rows(db, changes));

      restoreInPart(fresh, backup);
      assertThat(run(fresh, "restore", backup)).endsWith("exit 0");

      assertThat(rows(standby, changes)).hasSizeGreaterThan(2).isEqualTo(both);
    }
  }

  /** The changes take more numbers than the backup has. */
  @Test
  void aStandbyWhoseViewWasReplacedTakesAWholeRestore() throws Exception {
    Path backup = dir.resolve("backup");
    String arrivals = "SELECT id, _seq, arrival_time(_seq) FROM t ORDER BY 1";
    List<String> saved;
    try (ProcessCluster old = ProcessCluster.start(dir.resolve("old"), 1);
        Connection own = old.connect(0)) {
      execute(own, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
      execute(own, "INSERT INTO t VALUES (2)");
      saved = rows(own, arrivals);
      run(old, "backup", backup);
    }
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 1);
        Connection standby = fresh.connect(0)) {
      execute(standby, "CREATE VIEW t AS SELECT 0 AS n");
      for (int n = 1; n <= 3; n++) {
        execute(standby, "CREATE OR REPLACE VIEW t AS SELECT %d AS n".formatted(n));
      }
      execute(standby, "ALTER VIEW t RENAME TO health");

      assertThat(run(fresh, "restore", backup)).endsWith("exit 0");

      execute(standby, "INSERT INTO t VALUES (1), (2)");
      assertThat(rows(standby, arrivals)).isEqualTo(saved);
      assertThat(rows(standby, "TABLE health")).containsExactly("3");
      assertThat(run(fresh, "verify")).endsWith("exit 0");
      execute(standby, "SET winnow.as_of = 1");
      assertThat(rows(standby, "TABLE t")).containsExactly("1");
    }
  }

  /** The block's watermark comes to lie inside the backup's statement. */
  @Test
  void aBlockThatIsOpenAcrossSuchARestoreReadsNoMore() throws Exception {
    Path backup = dir.resolve("backup");
    try (ProcessCluster old = ProcessCluster.start(dir.resolve("old"), 1);
        Connection own = old.connect(0)) {
      execute(own, "CREATE TABLE t (id int PRIMARY KEY)");
      execute(own, "INSERT INTO t VALUES (1), (2)");
      run(old, "backup", backup);
    }
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 1);
        Connection block = fresh.connect(0)) {
      execute(block, "CREATE VIEW health AS SELECT 0 AS n");
      execute(block, "CREATE OR REPLACE VIEW health AS SELECT 1 AS n");
      execute(block, "BEGIN");
      assertThat(number(block, "SELECT watermark()")).isEqualTo(1);

      assertThat(run(fresh, "restore", backup)).endsWith("exit 0");

      assertThatThrownBy(() -> rows(block, "SELECT count(*) FROM t"))
          .hasMessageContaining("a restore has given this transaction's watermark to other rows")
          .isInstanceOfSatisfying(
              SQLException.class, refusal -> assertThat(refusal.getSQLState()).isEqualTo("40001"));
      execute(block, "ROLLBACK");
      execute(block, "BEGIN");
      assertThat(rows(block, "TABLE t ORDER BY 1")).containsExactly("1", "2");
    }
  }

  @Test
  void aKeyIndexThatMissedTheStartOfSuchARestoreHidesNoKey() throws Exception {
    Path backup = dir.resolve("backup");
    try (ProcessCluster old = ProcessCluster.start(dir.resolve("old"), 1);
        Connection own = old.connect(0)) {
      execute(own, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
      run(old, "backup", backup);
    }
    try (ProcessCluster fresh =
            ProcessCluster.start(dir.resolve("fresh"), 3, "index.checkpointMillis=50");
        Connection standby = fresh.connect(0)) {
      execute(standby, "CREATE VIEW health AS SELECT 1 AS n");
      execute(standby, "CREATE OR REPLACE VIEW health AS SELECT 2 AS n");
      while (checkpointsIn(fresh.folder(2))
          < number(standby, "SELECT count(*) FROM sys.key_ranges")) {
        Pause.millis(50);
      }
      fresh.kill(2);

      assertThat(run(fresh, "restore", backup)).endsWith("exit 0");

      fresh.start(2);
      try (Connection back = fresh.connect(2)) {
        assertThat(rows(back, "SELECT id FROM t WHERE id = 1")).containsExactly("1");
        execute(back, "INSERT INTO t VALUES (1), (2), (3)");
        assertThat(rows(back, "TABLE t ORDER BY 1")).containsExactly("1", "2", "3");
      }
      assertThat(Files.readString(fresh.dir().resolve("node-2.log"))).doesNotContain("outvoted");
    }
  }

  private static long checkpointsIn(Path node) throws IOException {
    try (Stream<Path> files = Files.list(node.resolve("keys"))) {
      return files.filter(file -> file.toString().endsWith(".manifest")).count();
    }
  }

  private static void restoreInPart(ProcessCluster fresh, Path backup) throws Exception {
    Meddling stop =
        new Meddling(
            "restore_reach",
            () -> {
              throw new SQLException("stopped", "57014");
            });
    try (BackupCrew crew = Commands.crew(fresh, stop)) {
      Restore first = new Restore(backup, List.of(), NOWHERE);
      assertThatThrownBy(() -> first.into(crew, null, new Progress(NOWHERE))).hasMessage("stopped");
    }
  }
}
