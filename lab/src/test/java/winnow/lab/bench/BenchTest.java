package winnow.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.lab.larchmere.Way;

@Timeout(180)
class BenchTest {
  private static ProcessCluster cluster;

  @BeforeAll
  static void startNode(@TempDir Path dir) throws IOException {
    cluster = ProcessCluster.start(dir, 1, "extent.rows=4000");
  }

  @AfterAll
  static void stopNode() {
    cluster.close();
  }

  private static int bench(String options) {
    String all = options + " --seed=1 --url=" + cluster.endpoints().url();
    return new CommandLine(new Bench()).execute(all.split(" "));
  }

  @ParameterizedTest
  @EnumSource(Way.class)
  void everyWayInGivesTheGeneratorsAnswers(Way way) {
    assertThat(
            bench(
                "--rows=10k --rate=10k --feeds=10 --readers=4 --active=2 --think=50 --way=" + way))
        .isZero();
  }

  @Test
  void aNodesMetersCountTheRowsWrittenThroughIt() throws SQLException {
    String rows = "SELECT sum(value) FROM sys.meters WHERE name = 'winnow.ingest.rows'";
    try (Connection connection = cluster.endpoints().connect(0)) {
      Sql.execute(connection, "CREATE TABLE metered (id integer PRIMARY KEY)");
      long before = Sql.number(connection, rows);
      Sql.execute(connection, "INSERT INTO metered VALUES (1), (1), (2)");
      assertThat(Sql.number(connection, rows)).isEqualTo(before + 3);
    }
  }

  @Test
  void aRowThatTheGeneratorNeverMadeFailsTheCheck() throws SQLException {
    assertThat(bench("--rows=2k --rate=0 --feeds=4 --readers=0")).isZero();
    assertThat(bench("reports --repeats=1")).isZero();

    try (Connection intruder = cluster.connect(0)) {
      Sql.copy(intruder, "trades", "0,extra,2026-01-05 10:00,ACC-100001,AAAA,BUY,1,1,1\n");
      assertThat(Sql.number(intruder, "SELECT count(*) FROM trades WHERE trade_id = 'extra'"))
          .isOne();
    }

    assertThat(bench("reports --repeats=1")).isOne();
  }
}
