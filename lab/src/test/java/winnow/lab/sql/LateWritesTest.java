package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.ledger.LedgerState;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.EmbeddedNode;

/** Only a write that began before a column's change was acknowledged may be stored without it. */
class LateWritesTest {
  private static final String CREATE =
      "CREATE TABLE t (id int PRIMARY KEY, book text DEFAULT 'old', amount int)";
  private static final String INSERT = "INSERT INTO t (id, amount) VALUES (1, 100)";

  @TempDir Path dir;
  private final AtomicReference<LedgerState> latest = new AtomicReference<>();
  private final AtomicReference<LedgerState> behind = new AtomicReference<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ALTER book SET DEFAULT 'new'",
        "ALTER TABLE t ALTER book DROP DEFAULT",
        "ALTER TABLE t DROP amount; ALTER TABLE t ADD amount int",
        "ALTER TABLE t ADD fee int; ALTER TABLE t ALTER fee SET DEFAULT 1"
      })
  void aLaterOneThroughANodeThatIsBehindIsRefused(String change) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.startWithState(dir, this::shown, Map.of());
        Connection admin = node.connect(0);
        Connection feed = node.connect(0);
        Connection other = node.connect(0)) {
      execute(admin, CREATE + "; CREATE TABLE u (id int PRIMARY KEY)");
      LedgerState before = latest.get();
      execute(admin, change);

      behind.set(before);
      execute(feed, "BEGIN; " + INSERT);
      execute(other, "BEGIN; INSERT INTO u VALUES (1)");
      behind.set(null);

      assertThatThrownBy(() -> execute(feed, "COMMIT"))
          .hasFieldOrPropertyWithValue("SQLState", "40001");
      execute(other, "COMMIT");
      execute(feed, INSERT);
      assertThat(rows(feed, "SELECT amount FROM raw.t")).containsExactly("100");
    }
  }

  @Test
  void oneThatIsUnderWayOnAnyNodeOutlastsSeveralChanges() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 2);
        Connection admin = cluster.connect(0);
        Connection near = cluster.connect(0);
        Connection far = cluster.connect(1)) {
      execute(admin, CREATE + "; INSERT INTO t VALUES (0)");
      execute(near, "BEGIN; " + INSERT);
      execute(far, "BEGIN; INSERT INTO t VALUES (2)");

      execute(admin, "ALTER TABLE t ALTER book SET DEFAULT 'new'");
      execute(admin, "ALTER TABLE t DROP amount");

      execute(near, "COMMIT");
      execute(far, "COMMIT");
      execute(far, "INSERT INTO t VALUES (3)");
      assertThat(rows(far, "SELECT * FROM t ORDER BY id"))
          .containsExactly("0|old", "1|old", "2|old", "3|new");
    }
  }

  /** Only sessions, which have virtual threads, are behind. No loop may see the state go back. */
  private LedgerState shown(LedgerState real) {
    latest.accumulateAndGet(
        real, (old, _) -> old != null && old.index() > real.index() ? old : real);
    return Thread.currentThread().isVirtual()
        ? Objects.requireNonNullElse(behind.get(), real)
        : real;
  }
}
