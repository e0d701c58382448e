package winnow.known;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.ProcessCluster;

/**
 * What shows on one healthy node. Where PostgreSQL can be asked, its answer is the one expected.
 */
@Timeout(120)
class SqlPromisesTest {
  private static ProcessCluster node;
  private Connection db;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    node = ProcessCluster.start(folder, 1);
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  /** In the simple protocol, a string of statements is sent as one. */
  @BeforeEach
  void connect() throws SQLException {
    db = Endpoints.parse(node.endpoints().url() + "?preferQueryMode=simple").connect(0);
  }

  @AfterEach
  void disconnect() throws SQLException {
    db.close();
  }

  @Test
  void aTimestampIsSoughtInAnArrayWithAFarDate() throws SQLException {
    String query =
        "SELECT t = ANY ('{2026-01-01,5000000-01-01}'::date[]) FROM (VALUES (timestamp '2026-01-01')) z (t)";

    assertThat(rows(db, query)).containsExactly("t");
  }

  @Test
  void aTimestampIsSoughtInAComputedArrayWithAFarDate() throws SQLException {
    String query =
        "SELECT timestamp '2026-01-01' = ANY (array_agg(d)) FROM (VALUES (date '5000000-01-01'), ('2026-01-01')) z (d)";

    assertThat(rows(db, query)).containsExactly("t");
  }

  @Test
  void rowsWithEqualArraysAreNotCountedApart() {
    assertThatThrownBy(
            () ->
                rows(
                    db,
                    "SELECT count(DISTINCT (1, ARRAY[n::numeric])) FROM (VALUES ('1.0'), ('1.00')) z (n)"))
        .hasMessageContaining("such an array in a row");
  }

  @Test
  void severalCatalogFunctionsTakeARegclass() throws SQLException {
    execute(db, "CREATE VIEW one AS SELECT 1 AS n");
    String defined = String.join(", ", nCopies(3, "pg_get_viewdef('one'::regclass) <> ''"));
    String allowed =
        String.join(", ", nCopies(5, "has_table_privilege('one'::regclass, 'select')"));

    assertThat(rows(db, "SELECT " + defined)).containsExactly("t|t|t");
    assertThat(rows(db, "SELECT " + allowed)).containsExactly("t|t|t|t|t");
  }
}
