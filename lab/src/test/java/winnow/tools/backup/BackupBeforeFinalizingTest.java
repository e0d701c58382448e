package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.wire.ClusterLevel;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;

/** Backups and floors in a cluster that has come from 0.6.0, and is not finalized yet. */
class BackupBeforeFinalizingTest {
  @TempDir Path dir;

  @Test
  @Timeout(300)
  void theFolderHoldsNothingThatTheEarlierReleaseCannotRead() throws Exception {
    Path backup = dir.resolve("routine");
    try (ProcessCluster cluster = upgraded();
        Connection db = cluster.connect(0)) {
      execute(db, "CREATE TABLE loaded (id int PRIMARY KEY, note text)");
      execute(db, "INSERT INTO loaded SELECT g, repeat('n', 80) FROM generate_series(1, 250000) g");
      assertThat(Commands.run(cluster, "backup", backup)).endsWith("exit 0");
    }
    byte[] written = Files.readAllBytes(backup.resolve("contents"));
    // At that level the codec refuses whatever this release has added.
    ClusterLevel.begin(ClusterLevel.LOWEST, _ -> {});
    try {
      BackupManifest.read(backup).write(backup);
    } finally {
      ClusterLevel.reached(ClusterLevel.highest());
    }
    assertThat(backup.resolve("contents")).hasBinaryContent(written);
  }

  @Test
  @Timeout(300)
  void afterwardsEvenAPlainTablesBackupIsClosedToTheEarlierRelease() throws Exception {
    Path backup = dir.resolve("routine");
    try (ProcessCluster node = ProcessCluster.start(dir.resolve("node"), 1);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE plain (id int PRIMARY KEY)");
      assertThat(Commands.run(node, "backup", backup)).endsWith("exit 0");
    }
    BackupManifest saved = BackupManifest.read(backup);
    ClusterLevel.begin(3, _ -> {});
    try {
      assertThatThrownBy(() -> saved.write(backup)).hasMessageContaining("needs level 4");
    } finally {
      ClusterLevel.reached(ClusterLevel.highest());
    }
  }

  @Test
  @Timeout(300)
  void aFloorSplitsNoLoadFromBeforeTheUpgradeIsFinalized() throws Exception {
    try (ProcessCluster cluster = upgraded();
        Connection db = cluster.connect(0)) {
      execute(db, "CREATE TABLE loaded (id int PRIMARY KEY, note text)");
      execute(db, "INSERT INTO loaded SELECT g, repeat('n', 40) FROM generate_series(1, 900000) g");
      long end = number(db, "SELECT max(_seq) FROM loaded");
      String expire = "ALTER TABLE loaded EXPIRE BEFORE " + end;
      assertThatThrownBy(() -> execute(db, expire)).hasMessageContaining("split_old_loads");
      execute(db, "ALTER TABLE kept EXPIRE BEFORE 1200");
      assertThatThrownBy(
              () -> execute(db, "CREATE MATERIALIZED VIEW n AS SELECT count(*) FROM loaded"))
          .hasMessageContaining("CREATE MATERIALIZED VIEW needs the upgrade to be finalized");
      assertThatThrownBy(() -> execute(db, "CREATE INDEX ON loaded (note)"))
          .hasMessageContaining("CREATE INDEX needs the upgrade to be finalized");
      execute(db, "CREATE ROLE leavers NOLOGIN");
      assertThatThrownBy(() -> execute(db, "ALTER ROLE leavers NOLOGIN"))
          .hasMessageContaining("NOLOGIN needs the upgrade to be finalized");

      execute(db, "ALTER CLUSTER FINALIZE UPGRADE");
      assertThatThrownBy(() -> execute(db, expire)).hasMessageContaining("split_old_loads");
      assertThat(number(db, "SELECT count(*) FROM loaded")).isEqualTo(900_000);

      execute(db, "ALTER TABLE loaded SET (retention = '900 years')");
      String alarmed =
          "SELECT count(*) FROM sys.coverage WHERE alarms LIKE '%retention of loaded%'";
      assertThat(number(db, alarmed)).isOne();
      execute(db, "ALTER TABLE loaded SET (split_old_loads = on)");
      assertThat(number(db, alarmed)).isZero();
      execute(db, expire);
      assertThat(number(db, "SELECT count(*) FROM loaded")).isLessThan(900_000);
    }
  }

  @Test
  @Timeout(300)
  void aBucketIsRefusedUntilThenAndAfterwardsTakesTheOldReleasesSegments() throws Exception {
    String tables = "SELECT name, raw_rows, winners FROM sys.tables ORDER BY 1";
    List<String> before;
    try (S3Server server = S3Server.start(dir)) {
      try (ProcessCluster cluster = upgraded();
          Connection db = cluster.connect(0)) {
        assertThatThrownBy(() -> execute(db, server.setting("p", "")))
            .hasMessageContaining("needs the upgrade to be finalized");
        execute(db, "ALTER CLUSTER FINALIZE UPGRADE");
        execute(db, server.setting("p", ""));
        while (Sql.number(db, "SELECT checkpoint FROM sys.storage") == 0) {
          Pause.millis(100);
        }
        before = Sql.rows(db, tables);
      }
      try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
          Connection db = fresh.connect(0)) {
        server.restore("p", "--url=" + fresh.endpoints().url());
        assertThat(Sql.rows(db, tables)).isNotEmpty().isEqualTo(before);
        assertThat(Commands.run(fresh.endpoints(), "verify")).endsWith("exit 0");
      }
    }
  }

  private ProcessCluster upgraded() throws Exception {
    ProcessCluster.run(
        List.of("tar", "-xzf", "src/test/released/0.6.0.tar.gz", "-C", dir.toString()), Map.of());
    return ProcessCluster.start(dir, 3);
  }
}
