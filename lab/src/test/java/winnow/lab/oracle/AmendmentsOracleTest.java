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

class AmendmentsOracleTest {
  @ParameterizedTest
  @CsvSource({
    "3, extent.rows=7000, query.fewGroups=100",
    "4, extent.rows=900, exchange.minRows=0",
    "1, index.fingerprintBits=8, exchange.minRows=0"
  })
  void theLatestRowsAnswerAsPostgresDoesNowAndInThePast(
      int nodes, String setting, String other, @TempDir Path dir) throws Exception {
    try (Postgres postgres = Postgres.start("fsync=off");
        ProcessCluster cluster = ProcessCluster.start(dir, nodes, setting, other);
        Connection winnow = cluster.connect(0);
        Connection reference = postgres.endpoints().connect(0)) {
      List<String> differences = new ArrayList<>();
      Oracle oracle = new Oracle(winnow, reference, differences::add);
      AmendedEvents.compare(oracle, winnow, reference, nodes, 32_000);

      assertThat(differences).isEmpty();
      assertThat(oracle.counts()).containsOnlyKeys(Oracle.Verdict.SAME_ROWS);
    }
  }
}
