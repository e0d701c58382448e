package winnow.lab.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.cluster.ProcessCluster;

class CrossingsOracleTest {
  private static final int ROWS = 450;
  private static final int QUERIES = 2400;

  @ParameterizedTest
  @CsvSource({
    "1, 1, exchange.minRows=1000000",
    "2, 3, exchange.minRows=50",
    "3, 1, exec.spillBytes=8192"
  })
  void everyTypePassesThroughEveryOperatorAsInPostgres(
      long seed, int nodes, String setting, @TempDir Path dir) throws Exception {
    try (Postgres postgres = Postgres.start("fsync=off");
        ProcessCluster cluster =
            ProcessCluster.start(dir, nodes, "extent.rows=200", "query.fewGroups=30", setting);
        Connection winnow = cluster.connect(0);
        Connection reference = postgres.endpoints().connect(0)) {
      List<String> differences = new ArrayList<>();
      Oracle oracle = new Oracle(winnow, reference, differences::add);

      oracle.compareCrossings(seed, ROWS, QUERIES);

      assertThat(differences).isEmpty();
      assertThat(oracle.counts().get(Oracle.Verdict.SAME_ROWS)).isGreaterThan(QUERIES * 9 / 10);
    }
  }
}
