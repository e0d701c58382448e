package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.faults.Shim.Switch;
import winnow.tools.backup.Backup;
import winnow.tools.backup.BackupCrew;
import winnow.tools.backup.Meddling;
import winnow.tools.cli.Endpoint;
import winnow.tools.client.Progress;

/** The commands leave the one node of three that cannot do their work, even if they began there. */
@Timeout(180)
@Tag("alone")
class CommandsUnderFaultsTest {
  private static Rig rig;
  private static String firstNode;

  @TempDir Path dir;

  @BeforeAll
  static void start(@TempDir Path data) throws IOException, SQLException {
    rig =
        new Rig(data, 3, ProcessCluster.freePort(3), "512m", List.of("exec.memoryBytes=16000000"));
    firstNode = "postgresql://winnow@" + rig.endpoints().hosts().getFirst() + "/winnow";
    rig.awaitRepair();
    try (Connection db = rig.cluster().connect(1)) {
      execute(db, "CREATE TABLE t (k text PRIMARY KEY)");
      execute(db, "INSERT INTO t SELECT repeat(md5(g::text), 3) FROM generate_series(1, 600000) g");
      number(db, "SELECT watermark()");
    }
  }

  @BeforeEach
  @Timeout(180)
  void awaitHealth() throws SQLException {
    awaitWritableNodes(3);
  }

  @AfterAll
  static void stop() throws IOException {
    rig.close();
  }

  @Test
  void aBackupLeavesANodeThatIsCutOff() throws Exception {
    Endpoint endpoint = new Endpoint(firstNode);
    Meddling cut =
        new Meddling("backup_begin", () -> List.of(1, 2).forEach(n -> rig.network.cut(0, n)));
    try (BackupCrew crew =
        new BackupCrew(() -> cut.with(endpoint.connect()), endpoint::connect, 2)) {
      new Backup(crew, dir, new Progress(NOWHERE), NOWHERE).run();
    } finally {
      rig.network.heal();
    }
    assertThat(cut.hasActed()).isTrue();
    assertThat(run(rig.cluster(), "restore", dir, "--check")).contains("600,000 winners");
  }

  @Test
  void aNodeMayNotStopWhileTheOtherTwoCannotReachEachOther() throws Exception {
    try (Connection db = rig.cluster().connect(0)) {
      String own = "SELECT obstacle FROM sys.stops JOIN sys.nodes ON node = id WHERE self";
      while (!rows(db, own).getFirst().isEmpty()) {
        Pause.millis(100);
      }
      rig.network.cut(1, 2);
      assertThat(rows(db, own).getFirst()).isNotEmpty();
    } finally {
      rig.network.heal();
    }
  }

  @Test
  void anExportLeavesANodeThatIsFrozen() throws Exception {
    String query = "SELECT k, g FROM t, generate_series(1, 2) g";
    CompletableFuture<String> said =
        CompletableFuture.supplyAsync(
            () -> run(rig.cluster(), "export", query, dir.resolve("t.csv"), "--url=" + firstNode));
    while (isEmpty(dir) && !said.isDone()) {
      Pause.millis(1);
    }
    rig.cluster().pause(0);
    try {
      assertThat(said).isNotDone();
      assertThat(said.get(90, TimeUnit.SECONDS)).startsWith("1,200,000 rows").endsWith("exit 0");
    } finally {
      rig.cluster().resume(0);
    }
  }

  @Test
  void aBackupAndAnAuditSpareANodeWhoseDiskIsFull() throws Exception {
    rig.shim.set(0, Switch.DISK_FULL, 1);
    try (Connection db = rig.cluster().connect(1)) {
      // A node finds out when it next writes.
      execute(db, "CREATE VIEW v AS SELECT 1 AS one");
      awaitWritableNodes(2);
      assertThat(run(rig.cluster(), "verify", "--url=" + firstNode)).endsWith("exit 0");
      assertThat(run(rig.cluster(), "backup", dir, "--url=" + firstNode)).endsWith("exit 0");
    } finally {
      rig.shim.set(0, Switch.DISK_FULL, 0);
    }
  }

  @Test
  void workThatSpillsGoesToTheNodesThatHaveRoom() throws Exception {
    rig.shim.set(0, Switch.DISK_FULL, 1);
    try (Connection db = rig.cluster().connect(1)) {
      execute(db, "CREATE VIEW w AS SELECT 1 AS one");
      awaitWritableNodes(2);
      String shuffled = "SELECT count(*) FROM (SELECT DISTINCT k || md5(k) FROM t) d";
      assertThat(number(db, shuffled)).isEqualTo(600_000);
      Path file = dir.resolve("sorted.csv");
      assertThat(run(rig.cluster(), "export", "TABLE t ORDER BY k", file, "--url=" + firstNode))
          .startsWith("600,000 rows");
    } finally {
      rig.shim.set(0, Switch.DISK_FULL, 0);
    }
  }

  private static void awaitWritableNodes(int count) throws SQLException {
    try (Connection db = rig.cluster().connect(1)) {
      while (number(db, "SELECT count(*) FROM sys.nodes WHERE up AND writable") != count) {
        Pause.millis(100);
      }
    }
  }

  private static boolean isEmpty(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().isEmpty();
    }
  }
}
