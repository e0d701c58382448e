package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

@Timeout(180)
class RestoredKeysTest {
  private static final String KEYS = "SELECT count(*) FROM keys.t";

  /** The restored node's long grace keeps it from refusing the read instead. */
  @Test
  void keysThatWereForgottenStayOutOfTheBackupsWatermark(@TempDir Path dir) throws Exception {
    Path backup = dir.resolve("backup");
    long watermark;
    try (EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"), "expiry.graceMillis=0");
        Connection db = old.connect(0)) {
      execute(db, "CREATE TABLE t (day int PRIMARY KEY); INSERT INTO t VALUES (1)");
      assertThat(Commands.run(old.endpoints(), "backup", backup)).endsWith("exit 0");
      execute(db, "ALTER TABLE t CLOSE day BEFORE 2");
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      while (number(db, "SELECT forgotten_rows FROM sys.tables") == 0) {
        Pause.millis(20);
      }
      execute(db, "INSERT INTO t VALUES (2)");
      watermark = number(db, "SELECT watermark()");
      assertThat(number(db, KEYS)).isOne();
      assertThat(Commands.run(old.endpoints(), "backup", backup)).endsWith("exit 0");
    }

    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"), "expiry.graceMillis=600000");
        Connection db = fresh.connect(0)) {
      assertThat(Commands.run(fresh.endpoints(), "restore", backup)).endsWith("exit 0");
      execute(db, "SET winnow.as_of = " + watermark);

      long keys = number(db, KEYS);
      KnownBug.shows("restored keys", () -> assertThat(keys).as("restored keys").isOne());
    }
  }
}
