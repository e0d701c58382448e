package winnow.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;
import winnow.tools.backup.BackupCrew;
import winnow.tools.backup.Meddling;
import winnow.tools.export.Export;

/** Commands that read at one watermark for longer than expired rows stay. */
@Timeout(120)
class CommandsDuringExpiryTest {
  private static final String STUBS =
      "SELECT coalesce(sum(value), 0) FROM sys.meters WHERE name = 'winnow.expiry.stubs'";

  @TempDir Path dir;
  private EmbeddedNode node;
  private Connection db;
  private long floor;
  private long watermark;

  private void fill(Duration mostHold) throws Exception {
    node =
        EmbeddedNode.start(
            dir.resolve("node"),
            "extent.rows=100",
            "expiry.graceMillis=0",
            "expiry.holdMillis=" + mostHold.toMillis());
    db = node.connect(0);
    execute(db, "CREATE TABLE t (id int, v int, PRIMARY KEY (id, v)) WITH (version_column = v)");
    execute(db, "INSERT INTO t SELECT g, 1 FROM generate_series(1, 100) g");
    floor = number(db, "SELECT watermark()");
    execute(db, "INSERT INTO t SELECT g, 1 FROM generate_series(51, 150) g");
    watermark = number(db, "SELECT watermark()");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void anAuditGoesOnFromTheNewFloor() throws Exception {
    fill(Duration.ofDays(1));
    Meddling expiry = expiryAfter("per_key");
    try (Connection auditor = expiry.with(node.connect(0))) {
      assertAuditAgrees(auditor, ListedTable.all(db).get("t"));
    }
    assertThat(expiry.hasActed()).isTrue();
  }

  @Test
  void anAuditKnowsTheFloorAndVersionsOfATableThatWasRenamedSinceItsPlan() throws Exception {
    fill(Duration.ofDays(1));
    ListedTable planned = ListedTable.all(db).get("t");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + floor);
    watermark = number(db, "SELECT watermark()");
    execute(db, "ALTER TABLE t RENAME TO earlier; CREATE TABLE t (id int PRIMARY KEY)");
    Meddling readsLatest = new Meddling("FROM latest", () -> {});
    try (Connection auditor = readsLatest.with(node.connect(0))) {
      assertAuditAgrees(auditor, planned);
    }
    assertThat(readsLatest.hasActed()).isTrue();
  }

  @Test
  void anAuditGivesNoVerdictOnATableThatWasDroppedBeforeItsReport() throws Exception {
    fill(Duration.ofDays(1));
    ListedTable planned = ListedTable.all(db).get("t");
    var table = new VerifyPlan.Subject("t", watermark, 200, List.of());
    execute(db, "DROP TABLE t");

    assertThatThrownBy(() -> table.addsUp(db, planned, 100)).hasMessageContaining("dropped");
  }

  private void assertAuditAgrees(Connection auditor, ListedTable listed) throws SQLException {
    assertThat(new VerifySlice("t", List.of("id", "v"), 0, 1000).audit(auditor, listed, watermark))
        .isEqualTo(new VerifySlice.Finding(200, 150, 0, 150, List.of()));
  }

  @Test
  void anExportBeginsAgainUnlessItsWatermarkWasGiven() throws Exception {
    fill(Duration.ofMillis(1500));
    Meddling expiry = expiryAfter("as_of = " + watermark);
    try (BackupCrew crew =
        new BackupCrew(() -> expiry.with(node.connect(0)), _ -> expiry.with(node.connect(0)), 1)) {
      Export.Done done = Export.run(crew, "t", dir.resolve("t.csv"), null, _ -> {});

      assertThat(done).isEqualTo(new Export.Done(50, number(db, "SELECT watermark()")));
      assertThat(dir.resolve("t.csv")).content().hasLineCount(51);
      assertThatThrownBy(() -> Export.run(crew, "t", dir.resolve("past.csv"), watermark, _ -> {}))
          .hasMessageContaining("have expired");
      assertThat(dir.resolve("past.csv")).doesNotExist();
    }
  }

  @Test
  void anExportOutlastsTheStepsOfARetention() throws Exception {
    fill(Duration.ofDays(1));
    Meddling steps = Meddling.eachTime("as_of = \\d+", this::expireAllButANewRow);
    try (BackupCrew crew =
        new BackupCrew(() -> steps.with(node.connect(0)), _ -> steps.with(node.connect(0)), 1)) {
      assertThat(Export.run(crew, "t", dir.resolve("t.csv"), null, _ -> {}))
          .isEqualTo(new Export.Done(150, watermark));
    }
    assertThat(steps.hasActed()).isTrue();
    awaitFreed("t");
  }

  @Test
  void aQueryKeepsItsRowsUntilItEnds() throws Exception {
    fill(Duration.ofDays(1));
    try (Connection reader = node.connect(0)) {
      execute(reader, "BEGIN; DECLARE c CURSOR FOR SELECT id FROM t");
      assertThat(rows(reader, "FETCH 1 FROM c")).hasSize(1);
      expireAllButANewRow();

      assertThat(floorOf("t").freed()).isZero();
      assertThat(rows(reader, "FETCH ALL FROM c")).hasSize(149);
      execute(db, "BEGIN; DECLARE later CURSOR FOR SELECT id FROM t; FETCH 1 FROM later");
      awaitFreed("t");
    }
  }

  /** Returns once the leader has freed the rows of a table that expired later. */
  private void expireAllButANewRow() throws SQLException {
    execute(db, "CREATE TABLE IF NOT EXISTS unread (id int PRIMARY KEY)");
    execute(db, "INSERT INTO unread SELECT generate_series(1, 100)");
    long next = number(db, "SELECT watermark()");
    execute(db, "INSERT INTO t VALUES (%d, 1)".formatted(next));
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + next);
    execute(db, "ALTER TABLE unread EXPIRE BEFORE " + next);
    awaitFreed("unread");
  }

  private void awaitFreed(String table) {
    while (floorOf(table).freed() < Math.max(1, floorOf(table).seq())) {
      Pause.millis(100);
    }
  }

  private ExpiryBound floorOf(String table) {
    return node.ledger().state().catalog().floorOf(idOf(table));
  }

  private long idOf(String table) {
    return Objects.requireNonNull(node.ledger().state().catalog().tables().get(table)).id();
  }

  private Meddling expiryAfter(String statement) {
    return new Meddling(
        statement,
        () -> {
          execute(db, "ALTER TABLE t EXPIRE BEFORE " + floor);
          while (number(db, STUBS) == 0) {
            Pause.millis(100);
          }
        });
  }
}
