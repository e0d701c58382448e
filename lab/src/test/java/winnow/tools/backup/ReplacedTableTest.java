package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.NOWHERE;
import static winnow.tools.backup.Commands.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.tools.client.Client;
import winnow.tools.client.Progress;
import winnow.tools.files.FileOptions;
import winnow.tools.load.Loader;

/** Commands while a table's name passes to another table. */
class ReplacedTableTest {
  private static final String CUT = "backup_begin";

  private static ProcessCluster cluster;
  private static Connection db;

  @TempDir Path dir;

  @BeforeAll
  static void start(@TempDir Path data) throws IOException, SQLException {
    cluster = ProcessCluster.start(data, 1);
    db = cluster.connect(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aBackupHasTheTableThatHadTheNameAtItsCut() throws Exception {
    fill("swapped");
    backUp(new Meddling(CUT, () -> replace("swapped", "ALTER TABLE swapped RENAME TO former")));
    assertThat(run(cluster, "restore", dir, "--table=swapped", "--as=back")).endsWith("exit 0");
    assertThat(rows(db, "SELECT id, _excluded FROM raw.back ORDER BY _seq"))
        .containsExactly("1|f", "2|f", "1|t");
  }

  @Test
  void aBackupFailsIfATableOfItsCutIsDroppedAndThenGoesOn() throws Exception {
    fill("remade");
    assertThatThrownBy(
            () -> backUp(new Meddling(CUT, () -> replace("remade", "DROP TABLE remade"))))
        .hasMessageContaining("dropped during the backup");
    assertThat(run(cluster, "backup", dir)).endsWith("exit 0");
  }

  @Test
  void aLaterBackupFillsInATableThatWasSavedWithoutItsRows() throws Exception {
    fill("skipped");
    run(cluster, "backup", dir);
    BackupManifest whole = BackupManifest.read(dir);
    new BackupManifest(whole.cluster(), whole.cut(), List.of(), List.of(), whole.times())
        .write(dir);
    assertThat(run(cluster, "restore", dir, "--check")).containsPattern("skipped@.*: 0 winners");
    run(cluster, "backup", dir);
    assertThat(run(cluster, "restore", dir, "--check")).containsPattern("skipped@.*: 2 winners");
  }

  @Test
  void aBackupThatDoesNotAddUpToTheLedgersCountFails() throws Exception {
    fill("counted");
    run(cluster, "backup", dir);
    BackupManifest whole = BackupManifest.read(dir);
    List<BackupManifest.Part> fewer =
        whole.parts().stream()
            .map(
                p ->
                    new BackupManifest.Part(
                        p.table(),
                        p.from(),
                        p.to(),
                        p.columns(),
                        p.rows() - 1,
                        0,
                        p.sha256(),
                        false))
            .toList();
    new BackupManifest(whole.cluster(), whole.cut(), List.of(), fewer, whole.times()).write(dir);
    assertThat(run(cluster, "backup", dir)).contains("but the ledger numbered").endsWith("exit 1");
  }

  @Test
  void aLoadFailsIfItsTableIsReplaced() throws Exception {
    fill("loaded");
    Path file = Files.writeString(dir.resolve("rows.csv"), "id\n7\n");
    Meddling swap =
        new Meddling(
            "sys.tables", () -> replace("loaded", "ALTER TABLE loaded RENAME TO unloaded"));
    try (Client client = new Client(() -> swap.with(cluster.connect(0)), "UTC")) {
      Loader loader = new Loader(client, new FileOptions(), new Progress(NOWHERE), NOWHERE);
      assertThatThrownBy(() -> loader.load("loaded", List.of(file)))
          .hasMessageContaining("replaced meanwhile");
    }
  }

  private static void fill(String table) throws SQLException {
    execute(db, "CREATE TABLE " + table + " (id bigint PRIMARY KEY)");
    execute(db, "INSERT INTO " + table + " VALUES (1), (2), (1)");
  }

  private static void replace(String table, String freeName) throws SQLException {
    execute(
        db,
        "BEGIN; CREATE TABLE next (id PRIMARY KEY) AS SELECT 9::bigint; %s;".formatted(freeName)
            + (" ALTER TABLE next RENAME TO " + table + "; COMMIT"));
  }

  private void backUp(Meddling meddling) throws SQLException, IOException {
    try (BackupCrew crew = Commands.crew(cluster, meddling)) {
      new Backup(crew, dir, new Progress(NOWHERE), NOWHERE).run();
    }
    assertThat(meddling.hasActed()).isTrue();
  }
}
