package winnow.lab.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.oracle.Oracle.Verdict;

/** Comparisons with PostgreSQL on tables of many batches. */
class SizableOracleTest {

  @RegisterExtension static final SharedPostgres POSTGRES = new SharedPostgres();

  @TempDir Path dir;

  @Test
  void totalsTopGroupsAndProjectionsFollowAGrowingTable() throws Exception {
    try (ProcessCluster cluster =
            ProcessCluster.start(dir, 3, "extent.rows=7000", "query.fewGroups=100");
        Connection winnow = cluster.connect(0);
        Connection reference = POSTGRES.connectToNewDatabase()) {
      List<String> differences = new ArrayList<>();
      Oracle oracle = new Oracle(winnow, reference, differences::add);
      oracle.compareGrowing(3, 30_000, 80);

      assertThat(differences).isEmpty();
      assertThat(oracle.counts().get(Verdict.SAME_ROWS)).isGreaterThan(4 * 80 * 9 / 10);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 100000000", "1, 100000"})
  void largeGroupingsAnswerAlikeInMemoryAndWhenSpilled(int nodes, long spillBytes)
      throws Exception {
    try (ProcessCluster cluster =
            ProcessCluster.start(
                dir,
                nodes,
                "extent.rows=70000",
                "exchange.minRows=2000",
                "exec.spillBytes=" + spillBytes);
        Connection winnow = cluster.connect(0);
        Connection reference = POSTGRES.connectToNewDatabase()) {
      List<String> differences = new ArrayList<>();
      Oracle oracle = new Oracle(winnow, reference, differences::add);
      oracle.compareGroupings(nodes, 100_000);

      assertThat(differences).isEmpty();
      assertThat(oracle.counts()).containsOnlyKeys(Verdict.SAME_ROWS);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, exchange.minRows=1000000",
    "2, 3, exchange.minRows=0",
    "3, 1, exec.spillBytes=100000"
  })
  void windowsBestRowsAndQuotientsOfManyBatchesAnswerAlike(long seed, int nodes, String setting)
      throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, nodes, "extent.rows=7000", setting);
        Connection winnow = cluster.connect(0);
        Connection reference = POSTGRES.connectToNewDatabase()) {
      List<String> differences = new ArrayList<>();
      Oracle oracle = new Oracle(winnow, reference, differences::add);
      oracle.compareWritten(WindowQueries.prepare(winnow, reference, seed, 20_000, 100));

      assertThat(differences).isEmpty();
      assertThat(oracle.counts().get(Verdict.SAME_ROWS)).isGreaterThan(90);
    }
  }
}
