package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.addStamp;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** What clients see of forgotten times, here and after a restore. */
@Timeout(180)
class ForgottenTimesTest {
  private static final String ARRIVALS = "SELECT id, arrival_time(_seq) FROM t ORDER BY 1";

  @TempDir Path dir;

  @Test
  void theRowsThatAreLeftKeepTheirTimes() throws Exception {
    List<String> arrivals;
    long kept;
    try (EmbeddedNode node = EmbeddedNode.start(dir.resolve("node"), "expiry.timesMillis=0");
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE gone (id int PRIMARY KEY); CREATE TABLE t (id int PRIMARY KEY)");
      execute(db, "INSERT INTO gone SELECT generate_series(1, 100)");
      // A time within the very first stamp has no watermark, so a second statement ends that stamp.
      execute(db, "INSERT INTO gone VALUES (101), (102)");
      while (node.ledger().state().timeline().pages() == 0) {
        addStamp(db);
      }
      execute(db, "INSERT INTO gone VALUES (0)");
      execute(db, "INSERT INTO t VALUES (1), (2)");
      kept = number(db, "SELECT watermark()");
      arrivals = rows(db, ARRIVALS);
      execute(db, "DROP TABLE gone");
      while (node.ledger().state().timeline().firstPage() == 0) {
        Pause.millis(200);
      }

      execute(db, "ALTER TABLE t EXPIRE BEFORE 10");
      checkTimes(db, arrivals, kept);
      run(node, "backup", dir.resolve("backup"));
      execute(db, "INSERT INTO t VALUES (1)");
      run(node, "backup", dir.resolve("backup"));
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"));
        Connection db = fresh.connect(0)) {
      run(fresh, "restore", dir.resolve("backup"));
      checkTimes(db, arrivals, kept);
    }
  }

  private static void checkTimes(Connection db, List<String> arrivals, long kept)
      throws SQLException {
    assertThat(rows(db, ARRIVALS)).isEqualTo(arrivals);
    execute(db, "SET winnow.as_of = " + kept);
    assertThat(rows(db, ARRIVALS)).isEqualTo(arrivals);
    execute(db, "SET winnow.as_of = 10");
    assertThatThrownBy(() -> rows(db, ARRIVALS)).hasFieldOrPropertyWithValue("SQLState", "22023");
    execute(db, "RESET winnow.as_of");
  }

  private static void run(EmbeddedNode node, Object... arguments) {
    assertThat(Commands.run(node.endpoints(), arguments)).endsWith("exit 0");
  }
}
