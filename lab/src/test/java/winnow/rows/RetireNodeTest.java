package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.ProcessCluster;

class RetireNodeTest {
  private static final String LACKING =
      "SELECT value FROM sys.meters WHERE name = 'winnow.repair.lacking'";

  @Test
  @Timeout(180)
  void theOnlyNodeThatHasSomeRowsStaysUntilTheirTableIsDropped(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3, "extent.rows=1000");
        Connection db = cluster.connect(0);
        Connection second = cluster.connect(1)) {
      long id = storeASegmentAndKillTheThirdNode(cluster, db, second);
      // A node that has a file open could still send it, unless it is also overwritten.
      for (Path file : blankTheOthersSegments(cluster)) {
        Files.delete(file);
      }
      await(db, LACKING);
      await(second, LACKING);
      String retire = "ALTER CLUSTER RETIRE NODE " + id;

      assertThatThrownBy(() -> execute(db, retire))
          .hasMessageContainingAll("would retire the last", "table \"t\"");

      execute(db, "DROP TABLE t");
      execute(db, retire);
      assertThat(number(db, "SELECT count(*) FROM sys.nodes WHERE phase = 'active'")).isEqualTo(2);
    }
  }

  @Test
  @Timeout(180)
  void theOnlySoundCopyIsGivenUpOnlyByAcceptingDamage(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3, "extent.rows=1000");
        Connection db = cluster.connect(0);
        Connection second = cluster.connect(1)) {
      long id = storeASegmentAndKillTheThirdNode(cluster, db, second);
      blankTheOthersSegments(cluster);
      String retire = "ALTER CLUSTER RETIRE NODE " + id;

      for (String damage : List.of("unnoticed", "known")) {
        assertThatThrownBy(() -> execute(db, retire), damage)
            .hasMessageContainingAll("would retire the last", "ACCEPT DAMAGE");
      }

      execute(db, retire + " ACCEPT DAMAGE");
      assertThat(number(db, "SELECT count(*) FROM sys.nodes WHERE phase = 'active'")).isEqualTo(2);
    }
  }

  /** Returns that node's id, once it is down. */
  private static long storeASegmentAndKillTheThirdNode(
      ProcessCluster cluster, Connection db, Connection second) throws Exception {
    long id;
    try (Connection third = cluster.connect(2)) {
      id = number(third, "SELECT id FROM sys.nodes WHERE self");
    }
    execute(db, "CREATE TABLE t (k int PRIMARY KEY)");
    execute(db, "INSERT INTO t SELECT generate_series(1, 1000)");
    await(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'");
    await(second, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'");
    // The ledger may call it frozen before every holder has its copy.
    for (int node = 0; node < 3; node++) {
      while (segments(cluster, node).isEmpty()) {
        Thread.sleep(50);
      }
    }
    cluster.kill(2);
    await(db, "SELECT count(*) FROM sys.nodes WHERE NOT up AND id = " + id);
    return id;
  }

  private static List<Path> segments(ProcessCluster cluster, int node) {
    return Folders.files(cluster.folder(node).resolve("segments"));
  }

  private static List<Path> blankTheOthersSegments(ProcessCluster cluster) throws IOException {
    List<Path> blanked = new ArrayList<>(segments(cluster, 0));
    blanked.addAll(segments(cluster, 1));
    for (Path file : blanked) {
      Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
    }
    return blanked;
  }

  private static void await(Connection db, String positive)
      throws SQLException, InterruptedException {
    while (number(db, positive) == 0) {
      Thread.sleep(100);
    }
  }
}
