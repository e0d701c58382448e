package winnow.lab.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.oracle.Oracle.Verdict;

class OracleTest {
  private static final int QUERIES = 600;

  @RegisterExtension static final SharedPostgres POSTGRES = new SharedPostgres();

  @TempDir Path dir;

  @Test
  void threeNodesThatExchangeRowsAnswerAsPostgresDoes() throws Exception {
    compare(1, 3, "extent.rows=200", "exchange.minRows=0");
  }

  @Test
  void answersStayTheSameWhenEveryOperatorSpills() throws Exception {
    compare(2, 1, "extent.rows=200", "exec.spillBytes=2048");
  }

  @Test
  void joinsAnswerAlikeWhenSidesAreOfMiddlingSize() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1, "exchange.minRows=100");
        Connection winnow = cluster.connect(0);
        Connection reference = POSTGRES.connectToNewDatabase()) {
      List<String> differences = new ArrayList<>();
      Oracle oracle = new Oracle(winnow, reference, differences::add);
      oracle.load(4);
      oracle.compareJoins(4, 100);

      assertThat(differences).isEmpty();
      assertThat(oracle.counts().get(Verdict.SAME_ROWS)).isGreaterThan(80);
    }
  }

  private void compare(long seed, int nodes, String... settings) throws IOException, SQLException {
    try (ProcessCluster cluster = ProcessCluster.start(dir, nodes, settings);
        Connection winnow = cluster.connect(0);
        Connection reference = POSTGRES.connectToNewDatabase()) {
      List<String> differences = new ArrayList<>();
      Oracle oracle = new Oracle(winnow, reference, differences::add);
      oracle.load(seed);
      oracle.compareWritten();
      int written = oracle.counts().get(Verdict.SAME_ROWS);
      oracle.compareGenerated(seed, QUERIES);

      assertThat(differences).isEmpty();
      assertThat(oracle.counts().get(Verdict.SAME_ROWS) - written).isGreaterThan(QUERIES * 3 / 4);
    }
  }
}
