package winnow.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The pages of old times are on the voters' disks, and in no log or snapshot. */
@Timeout(180)
class DrainedTimesTest {
  private static final String FILE = "timeline/stamps";
  private static final String FIRST_PAGE = "CALL sys.backup_stamps(0, 1)";
  private static final String NOT_SURE = "may be on a node that does not answer";

  @TempDir Path dir;

  @Test
  void aDrainWaitsUntilTheyHaveMoved() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
      int rows = fillAPage(cluster);
      cluster.start(1);
      try (Connection heir = connectOnceUp(cluster, 1)) {
        ProcessHandle old = cluster.process(0).orElseThrow();
        // Until this is out of the way, the new voter cannot store the page.
        Path obstacle = Files.createDirectories(cluster.folder(1).resolve(FILE));
        Sql.execute(heir, "ALTER CLUSTER DRAIN NODE 1");
        while (Sql.number(heir, "SELECT count(*) FROM sys.nodes WHERE id = 1 AND voter") > 0) {
          Pause.millis(100);
        }
        Pause.millis(8_000);
        Files.delete(obstacle);
        old.onExit().join();
        assertThat(Sql.number(heir, "SELECT count(arrival_time(_seq)) FROM t")).isEqualTo(rows);
      }
    }
  }

  /** A drain under 0.4.0 could leave a cluster so. */
  @Test
  void aClusterThatHasLostThemCanBeDrainedAndBackedUp(@TempDir Path backup, @TempDir Path fresh)
      throws Exception {
    int rows;
    String lostTime;
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1)) {
      rows = fillAPage(cluster);
      try (Connection db = cluster.connect(0)) {
        lostTime = Sql.rows(db, "SELECT arrival_time(500)").getFirst();
      }
      cluster.kill(0);
      Files.delete(cluster.folder(0).resolve(FILE));
      cluster.start(0);
      try (Connection db = connectOnceUp(cluster, 0)) {
        cluster.start(1);
        connectOnceUp(cluster, 1).close();
        Path unreadable = Files.createDirectories(cluster.folder(1).resolve(FILE));
        assertThatThrownBy(() -> Sql.rows(db, FIRST_PAGE)).hasMessageContaining(NOT_SURE);
        cluster.kill(1);
        Files.delete(unreadable);
        assertThatThrownBy(() -> Sql.rows(db, FIRST_PAGE)).hasMessageContaining(NOT_SURE);
      }
      cluster.start(1);
      try (Connection heir = connectOnceUp(cluster, 1)) {
        ProcessHandle old = cluster.process(0).orElseThrow();
        Sql.execute(heir, "ALTER CLUSTER DRAIN NODE 1");
        old.onExit().join();
        assertThat(Sql.number(heir, "SELECT count(*) FROM t")).isEqualTo(rows);
        String url = "--url=" + heir.getMetaData().getURL().replaceFirst("^jdbc:", "");
        assertThat(cluster.winnow("backup", backup.toString(), url))
            .contains("times that no node has: 1.");
      }
    }
    try (ProcessCluster restored = ProcessCluster.start(fresh, 1);
        Connection db = restored.connect(0)) {
      restored.winnow("restore", backup.toString(), "--url=" + restored.endpoints().url());
      assertThat(Sql.number(db, "SELECT count(*) FROM t")).isEqualTo(rows);
      assertThat(Sql.rows(db, "SELECT arrival_time(max(_seq)) IS NULL FROM t"))
          .containsExactly("f");
      for (String lost :
          List.of(
              "SELECT arrival_time(500)",
              "SET winnow.as_of = 501; TABLE t",
              "SET winnow.as_of = '" + lostTime + "'; TABLE t")) {
        assertThatThrownBy(() -> Sql.execute(db, lost)).hasMessageContaining("were lost before");
      }
    }
  }

  /** Returns the number of rows that it took. */
  private static int fillAPage(ProcessCluster cluster) throws SQLException {
    try (Connection db = cluster.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
      int rows = 0;
      for (; rows < 600; rows += 2) {
        Sql.execute(db, "INSERT INTO t VALUES (%d), (%d)".formatted(rows, rows + 1));
      }
      // The file is written before the page leaves the ledger's state, so a few more follow.
      for (int more = 20; more > 0; more -= Files.exists(cluster.folder(0).resolve(FILE)) ? 1 : 0) {
        Sql.addStamp(db);
      }
      Sql.execute(db, "INSERT INTO t VALUES (%d)".formatted(rows++));
      return rows;
    }
  }

  private static Connection connectOnceUp(ProcessCluster cluster, int node) {
    while (true) {
      try {
        return cluster.connect(node);
      } catch (SQLException starting) {
        Pause.millis(100);
      }
    }
  }
}
