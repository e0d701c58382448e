package winnow.released;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** Opens the folders that {@code scripts/keep-data.sh} wrote with each released version. */
class ReleasedDataTest {
  private static final String WINNERS_AS_SENT =
      """
      SELECT count(*), count(DISTINCT id), max(id) FROM kept
      WHERE copy = 1 AND venue = 'v' || id % 3 AND amount = id * 1.25 AND added IS NULL
        AND wide = id * 1000000000000.5
        AND at = timestamptz '2020-01-01 00:00+00' + id * interval '1 hour'
        AND note IS NOT DISTINCT FROM nullif(md5((id % 50)::text), md5('0'))
      """;

  @TempDir Path dir;

  static List<Path> releases() throws IOException {
    try (Stream<Path> archives = Files.list(Path.of("src/test/released"))) {
      return archives.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("releases")
  @Timeout(300)
  void aReleasedFolderOpensWithTheSameWinners(Path archive) throws Exception {
    ProcessCluster.run(List.of("tar", "-xzf", archive.toString(), "-C", dir.toString()), Map.of());
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection connection = cluster.connect(1)) {
      assertThat(Sql.rows(connection, WINNERS_AS_SENT)).containsExactly("2500|2500|2500");
      assertThat(Sql.rows(connection, "SELECT count(*), min(copy) FROM excluded.kept"))
          .containsExactly("200|2");
      assertThat(Sql.rows(connection, "SELECT name FROM sys.tables")).containsExactly("kept");
      assertThat(Sql.rows(connection, "SELECT name, rights FROM sys.roles"))
          .contains("auditor|reader");

      Sql.execute(
          connection, "INSERT INTO kept (venue, id, copy) VALUES ('v1', 1, 3), ('v0', 0, 1)");
      assertThat(Sql.rows(connection, "SELECT count(*), max(copy) FROM kept"))
          .containsExactly("2501|1");
      assertThat(Sql.rows(connection, "SELECT _seq FROM kept WHERE venue = 'v0' AND id = 1200"))
          .containsExactly("1200");
      assertThat(cluster.winnow("cluster", "down", "--dir=" + dir)).contains("Stopped 3 nodes");
    }
  }
}
