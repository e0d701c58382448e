package winnow.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;
import winnow.tools.files.BackupCrew;
import winnow.tools.files.Export;
import winnow.tools.files.Meddling;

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

  @BeforeEach
  void fill() throws Exception {
    node = EmbeddedNode.start(dir.resolve("node"), "extent.rows=100", "expiry.graceMillis=0");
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
    Meddling expiry = expiryAfter("per_key");
    try (Connection auditor = expiry.with(node.connect(0))) {
      assertThat(new VerifySlice("t", List.of("id", "v"), 0, 1000).audit(auditor, watermark))
          .isEqualTo(new VerifySlice.Finding(200, 150, 0, 150, List.of()));
    }
    assertThat(expiry.hasActed()).isTrue();
  }

  @Test
  void anExportBeginsAgainUnlessItsWatermarkWasGiven() throws Exception {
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
    Meddling steps = Meddling.eachTime("as_of = \\d+", this::freeAllButANewRow);
    try (BackupCrew crew =
        new BackupCrew(() -> steps.with(node.connect(0)), _ -> steps.with(node.connect(0)), 1)) {
      KnownBug.shows(
          "have expired since", () -> Export.run(crew, "t", dir.resolve("t.csv"), null, _ -> {}));
    }
  }

  private void freeAllButANewRow() throws SQLException {
    long next = number(db, "SELECT watermark()");
    execute(db, "INSERT INTO t VALUES (%d, 1)".formatted(next));
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + next);
    while (node.ledger().state().catalog().objects().lifetimes().values().stream()
        .noneMatch(lifetime -> lifetime.floor().freed() == next)) {
      Pause.millis(100);
    }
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
