package winnow.lab.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/**
 * Groupings by keys that are all long or NULL, beside PostgreSQL. The table has enough rows for
 * several workers, in segments that are each too small for a second.
 */
class LongKeysOracleTest {
  private static final int SEGMENTS = 6;
  private static final int SEGMENT_ROWS = 100_001;
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(DISTINCT body), count(body) FROM notes",
          "SELECT body, count(*), sum(amount) FROM notes GROUP BY body HAVING count(*) > 1"
              + " OR min(id) % 1009 = 0 ORDER BY min(id)",
          "SELECT count(*), count(body), sum(length(body)), sum(abs(total)) FROM"
              + " (SELECT body, desk, sum(amount) AS total FROM notes GROUP BY body, desk) g",
          "SELECT desk, count(*), sum(amount), sum(id) FROM notes WHERE amount <> id"
              + " GROUP BY desk ORDER BY desk",
          "SELECT id, body FROM notes WHERE id % 997 = 0 ORDER BY id");
  private static Postgres postgres;

  @TempDir Path dir;

  @BeforeAll
  static void startPostgres() throws IOException, SQLException {
    postgres = Postgres.start("fsync=off", "jit=off");
    try (Connection reference = postgres.endpoints().connect(0)) {
      load(reference);
    }
  }

  @AfterAll
  static void stopPostgres() throws IOException {
    postgres.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"exec.memoryBytes=20000000", "exec.spillBytes=1000000"})
  void aLoneNodeThatIsShortOfMemoryAnswersAsPostgresDoes(String setting) throws Exception {
    try (ProcessCluster cluster =
            ProcessCluster.start(dir, 1, "extent.rows=" + SEGMENT_ROWS, "read.threads=4", setting);
        Connection winnow = cluster.connect(0);
        Connection reference = postgres.endpoints().connect(0)) {
      load(winnow);
      List<String> differences = new ArrayList<>();
      Oracle oracle = new Oracle(winnow, reference, differences::add);
      oracle.compareWritten(QUERIES);

      assertThat(differences).isEmpty();
      assertThat(oracle.counts()).containsOnlyKeys(Oracle.Verdict.SAME_ROWS);
    }
  }

  private static void load(Connection server) throws SQLException {
    Sql.execute(
        server,
        "CREATE TABLE notes (id int PRIMARY KEY, body text, desk int, amount numeric(12, 2))");
    for (int segment = 0; segment < SEGMENTS; segment++) {
      Sql.execute(
          server,
          """
      INSERT INTO notes SELECT i,
        CASE WHEN i %% 17 <> 0 THEN repeat(md5(CASE WHEN i %% 3 = 0 THEN i %% 7 ELSE i END::text), 3) END,
        i %% 5, (i %% 9973 - 4000) * 0.01
      FROM generate_series(%d, %d) i"""
              .formatted(segment * SEGMENT_ROWS + 1, (segment + 1) * SEGMENT_ROWS));
    }
  }
}
