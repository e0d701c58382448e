package winnow.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;
import winnow.tools.backup.BackupCrew;
import winnow.tools.backup.BackupManifest;
import winnow.tools.backup.BackupTable;
import winnow.tools.backup.Commands;
import winnow.tools.export.Export;

/** Backups, exports and floors have all rows of a large transaction, or none. */
@Timeout(180)
class WholeLoadsTest {
  private static final int ROWS = 400_000;
  private static final String CREATE = "CREATE TABLE t (id text PRIMARY KEY, note text)";
  private static final String COUNT = "SELECT count(*) FROM t";

  @TempDir Path dir;
  private final ExecutorService feeds = Executors.newCachedThreadPool();
  private final AtomicLong ids = new AtomicLong();
  private EmbeddedNode node;
  private Connection db;

  /** With so narrow a window, a load takes many rounds to show. */
  @BeforeEach
  void start() throws Exception {
    node = EmbeddedNode.start(dir.resolve("node"), "order.windowRows=10000", "order.cutMillis=50");
    db = node.connect(0);
    execute(db, "SET winnow.fresh = on");
  }

  @AfterEach
  void stop() throws SQLException {
    feeds.close();
    db.close();
    node.close();
  }

  @Test
  void aBackupWaitsForTheLastRow() throws Exception {
    beginLoad();
    assertThat(backedUpRows()).isEqualTo(ROWS);
  }

  @Test
  void anExportWaitsForTheLastRow() throws Exception {
    beginLoad();
    Path file = dir.resolve("count.csv");
    try (BackupCrew crew = new BackupCrew(() -> node.connect(0), _ -> node.connect(0), 1)) {
      Export.run(crew, COUNT, file, null, _ -> {});
    }
    assertThat(Files.readAllLines(file)).containsExactly("count", "" + ROWS);
  }

  @Test
  void aFloorStopsBeforeTheFirstRow() throws Exception {
    beginLoad().get();
    assertExpiresWhole();
  }

  @Test
  void aFloorKeepsAllRowsThatATableWasMadeWith() throws Exception {
    execute(db, "BEGIN; " + CREATE + "; " + load() + "; COMMIT");
    assertExpiresWhole();
  }

  @Test
  void aFloorKeepsAllRowsThatARestoreHasNumberedAnew() throws Exception {
    beginLoad().get();
    assertThat(backedUpRows()).isEqualTo(ROWS);
    execute(db, "DROP TABLE t");
    assertThat(Commands.run(node.endpoints(), "restore", dir.resolve("backup"), "--table=t"))
        .endsWith("exit 0");
    assertExpiresWhole();
  }

  @Test
  void aBackupEndsBesideLoadsThatOverlapWithoutAPause() throws Exception {
    beginLoad();
    AtomicBoolean saved = new AtomicBoolean();
    for (int feed = 0; feed < 3; feed++) {
      var _ =
          feeds.submit(
              () -> {
                while (!saved.get()) {
                  send();
                }
                return true;
              });
    }
    try {
      assertThat(backedUpRows() % ROWS).isZero();
    } finally {
      saved.set(true);
    }
  }

  private void assertExpiresWhole() throws SQLException {
    long first = number(db, "SELECT min(_seq) FROM t");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + (first + ROWS * 3 / 4));
    assertThat(number(db, COUNT)).isEqualTo(ROWS);
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
    assertThat(number(db, COUNT)).isZero();
  }

  private long backedUpRows() throws Exception {
    Path backup = dir.resolve("backup");
    assertThat(Commands.run(node.endpoints(), "backup", backup)).endsWith("exit 0");
    return BackupTable.all(BackupManifest.read(backup), null).getFirst().rows();
  }

  /** Returns once its first rows show. */
  private Future<?> beginLoad() throws SQLException {
    execute(db, CREATE);
    Future<?> load = feeds.submit(this::send);
    node.ledger().await(state -> state.watermark() > 0, 60_000).join();
    return load;
  }

  private boolean send() throws SQLException {
    try (Connection feed = node.connect(0)) {
      execute(feed, load());
    }
    return true;
  }

  private String load() {
    return "INSERT INTO t SELECT (%d + g)::text, repeat('n', 50) FROM generate_series(1, %d) g"
        .formatted(ids.getAndAdd(ROWS), ROWS);
  }
}
