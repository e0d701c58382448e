package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;

/** A cluster whose only disk has less than its reserve left. */
@Timeout(60)
class FullDisksTest {
  @TempDir Path dir;
  private volatile long freeBytes = 1L << 40;

  @Test
  void rowsCanBeExpiredToMakeRoom() throws Exception {
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
      Sql.execute(db, "INSERT INTO t VALUES (1)");
      while (Sql.number(db, "SELECT watermark()") == 0) {
        Thread.sleep(20);
      }
      fill(db);

      KnownBug.shows(
          "too few nodes can store them", () -> Sql.execute(db, "ALTER TABLE t EXPIRE BEFORE 1"));
    }
  }

  @Test
  void anAlarmSaysThatNoRowsAreTaken() throws Exception {
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      fill(db);
      long alarmed = Sql.number(db, "SELECT count(*) FROM sys.coverage WHERE alarms <> ''");

      String bug = "an alarm for full disks";
      KnownBug.shows(bug, () -> assertThat(alarmed).as(bug).isOne());
    }
  }

  private EmbeddedNode start() throws Exception {
    return EmbeddedNode.startWithFreeBytes(dir, () -> freeBytes);
  }

  private void fill(Connection db) throws Exception {
    freeBytes = 1 << 20;
    while (Sql.number(db, "SELECT count(*) FROM sys.nodes WHERE writable") > 0) {
      Thread.sleep(50);
    }
  }
}
