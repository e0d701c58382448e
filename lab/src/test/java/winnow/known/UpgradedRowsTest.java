package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

@Timeout(120)
class UpgradedRowsTest {
  /**
   * The folder is a single node's. Under 0.4.0 it stored two rows whose amounts add up to 12, made
   * the view {@code early} of {@code at < '2026-01-02 00:00'} in UTC, renamed {@code amount} and
   * added another column of that name.
   */
  private static ProcessCluster startFrom040(Path dir) throws Exception {
    String archive = "src/test/upgrades/0.4.0-names.tar.gz";
    ProcessCluster.run(List.of("tar", "-xzf", archive, "-C", dir.toString()), Map.of());
    return ProcessCluster.start(dir, 1);
  }

  @Test
  void aViewOf040WithALocalTimeIsRefusedUntilItIsReplaced(@TempDir Path dir) throws Exception {
    try (ProcessCluster node = startFrom040(dir);
        Connection db = node.connect(0)) {
      assertThatThrownBy(() -> rows(db, "TABLE early"))
          .hasMessageContaining("whose zone is not known")
          .hasFieldOrPropertyWithValue("SQLState", "55000");

      String query = rows(db, "SELECT definition FROM sys.views WHERE name = 'early'").getFirst();
      execute(db, "SET TIME ZONE 'UTC'; CREATE OR REPLACE VIEW early AS " + query);
      execute(db, "SET TIME ZONE 'America/New_York'");
      assertThat(rows(db, "TABLE early")).containsExactly("1");
    }
  }

  @Test
  void aNameThat040GaveAgainHasOneAnswer(@TempDir Path dir) throws Exception {
    try (ProcessCluster node = startFrom040(dir);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE later (id int PRIMARY KEY)");
      execute(db, "INSERT INTO later VALUES (1)");
      execute(db, "SET winnow.as_of = 2");
      assertThat(rows(db, "TABLE later")).isEmpty();
      requireRefused(db, "SELECT sum(amount) FROM t");
      requireRefused(db, "TABLE t");

      execute(db, "RESET winnow.as_of");
      execute(db, "ALTER CLUSTER FINALIZE UPGRADE");
      execute(db, "INSERT INTO later VALUES (2)");
      long since = number(db, "SELECT watermark()");
      execute(db, "INSERT INTO later VALUES (3)");
      execute(db, "SET winnow.as_of = " + since);
      assertThat(rows(db, "TABLE t")).hasSize(2);
      execute(db, "SET winnow.as_of = 2");
      requireRefused(db, "TABLE t");

      execute(db, "RESET winnow.as_of");
      execute(db, "ALTER TABLE t SET (names_since = 2)");
      execute(db, "SET winnow.as_of = 2");
      assertThat(rows(db, "TABLE t")).hasSize(2);
      execute(db, "SET winnow.as_of = 0");
      requireRefused(db, "TABLE t");
    }
  }

  private static void requireRefused(Connection db, String query) {
    assertThatThrownBy(() -> rows(db, query))
        .hasMessageContaining("names_since")
        .hasFieldOrPropertyWithValue("SQLState", "22023");
  }
}
