package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.run;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.row.Table;
import winnow.base.wire.Envelope;
import winnow.lab.cluster.ProcessCluster;
import winnow.tools.client.Client;

/** Rows that a cluster holds, though a client could not send them in the form that it saves. */
class ExtremeRowsTest {
  private static final String ROWS =
      "SELECT at, later, md5(body::text), added FROM raw.%s ORDER BY _seq";

  private static ProcessCluster source;
  private static Connection db;
  private static Path backup;

  @TempDir Path dir;

  @BeforeAll
  static void backUp(@TempDir Path data) throws IOException, SQLException {
    source = start(data.resolve("cluster"));
    db = source.connect(0);
    backup = data.resolve("backup");
    execute(
        db,
        """
        CREATE TABLE edges (at timestamptz PRIMARY KEY, later timestamptz, body text);
        INSERT INTO edges VALUES ('4714-11-24 00:00+05 BC', '293999-12-31 23:00-05', '');
        INSERT INTO edges SELECT '2026-01-01Z'::timestamptz, NULL, repeat(chr(9), 8388592)""");
    execute(db, "ALTER TABLE edges ADD COLUMN added bigint");
    assertThat(run(source, "backup", backup)).endsWith("exit 0");
  }

  private static ProcessCluster start(Path folder) throws IOException {
    return new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of()).up("2g", List.of());
  }

  @AfterAll
  static void stop() {
    source.close();
  }

  @Test
  void theyRestoreWithTheirCluster() throws Exception {
    try (ProcessCluster fresh = start(dir);
        Connection restored = fresh.connect(0)) {
      assertThat(run(fresh, "restore", backup)).endsWith("exit 0");
      assertThat(rows(restored, ROWS.formatted("edges"))).isEqualTo(saved());
    }
  }

  @Test
  void theyRestoreWithTheirTable() throws SQLException {
    assertThat(run(source, "restore", backup, "--table=edges", "--as=alone")).endsWith("exit 0");
    assertThat(rows(db, ROWS.formatted("alone"))).isEqualTo(saved());
  }

  @Test
  void theyRestoreFromTheTextThatReleasesBefore040Saved() throws Exception {
    var text = new ByteArrayOutputStream();
    execute(db, "SET TIME ZONE 'UTC'");
    Client.copies(db).copyOut("COPY (SELECT * FROM edges ORDER BY _seq) TO STDOUT", text);
    byte[] packed = Zstd.compress(text.toByteArray());
    Files.write(dir.resolve("rows"), packed);
    Table table = BackupManifest.read(backup).cut().tables().getFirst();
    var file =
        new BackupTable.Stored("rows", 4, 2, 2, Hashing.sha256().hashBytes(packed).toString());
    var manifest =
        new BackupTable.Version1(
            1, 2, List.of(new BackupTable.Saved1(table, false, List.of(file))));
    Files.write(
        dir.resolve("manifest"),
        new Envelope<>("backup", 1, BackupTable.Version1.class).seal(manifest));
    assertThat(run(source, "restore", dir, "--table=edges", "--as=older")).endsWith("exit 0");
    assertThat(rows(db, ROWS.formatted("older"))).isEqualTo(saved());
  }

  private static List<String> saved() throws SQLException {
    List<String> saved = rows(db, ROWS.formatted("edges"));
    assertThat(saved).hasSize(2);
    return saved;
  }
}
