package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.door.backup.CountedCut;

@Tag("alone")
class BackupCutTest {
  private static final String CUT = "CALL sys.backup_begin()";

  @Test
  void aBackupIsNeverCutBelowAcknowledgedRows(@TempDir Path folder) throws SQLException {
    try (LoneNode node = new LoneNode(folder, Map.of(), null);
        Connection feed = node.connect("");
        Connection backup = node.connect("");
        Statement statement = backup.createStatement()) {
      Jdbc.run(feed, "CREATE TABLE t (k integer PRIMARY KEY)");
      node.judge(false);
      Jdbc.run(feed, "INSERT INTO t VALUES (1), (2)");

      Jdbc.run(backup, "SET statement_timeout = 500");
      Jdbc.refused("57014", backup, CUT);

      Jdbc.run(backup, "RESET statement_timeout");
      node.judge(true);
      try (ResultSet cut = statement.executeQuery(CUT)) {
        cut.next();
        assertThat(CountedCut.FORMAT.open(cut.getBytes(1)).cut().watermark()).isEqualTo(2);
      }
    }
  }
}
