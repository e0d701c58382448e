package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/** What a large node asks of small ones must fit their heaps. */
class UnequalNodesTest {
  private static ProcessCluster cluster;
  private static Connection large;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    cluster = new ProcessCluster(folder, 3, ProcessCluster.freePort(3), Map.of());
    cluster.up("256m", List.of());
    cluster.kill(0);
    Path saved = folder.resolve("cluster.properties");
    Files.writeString(saved, Files.readString(saved).replace("memory=256m", "memory=2g"));
    cluster.start(0);
    large = cluster.connect(0);
    execute(
        large,
        """
        CREATE TABLE ours (id text PRIMARY KEY, amount bigint);
        CREATE TABLE theirs (id text PRIMARY KEY, amount bigint);
        INSERT INTO ours SELECT md5(n::text), n FROM generate_series(1, 2000000) n;
        INSERT INTO theirs SELECT md5(n::text), n - 1 FROM generate_series(1, 300000) n""");
  }

  @AfterEach
  void allNodesStillRun() {
    assertThat(List.of(0, 1, 2)).allMatch(node -> cluster.process(node).isPresent());
  }

  @AfterAll
  static void stop() throws SQLException {
    try (ProcessCluster _ = cluster) {
      large.close();
    }
  }

  @Test
  void aSideThatIsSmallOnlyForTheCoordinatorIsJoined() throws SQLException {
    assertThat(
            number(large, "SELECT sum(o.amount - t.amount) FROM ours o JOIN theirs t USING (id)"))
        .isEqualTo(300_000);
    assertThat(
            number(
                large,
                "SELECT count(*) FROM ours a JOIN ours b USING (id) WHERE b.amount <= 450000"))
        .isEqualTo(450_000);
  }

  @Test
  void aLongValueIsNotCopiedIntoEachOfManyKeys() throws SQLException {
    execute(large, "CREATE TABLE pairs (a text, b int, PRIMARY KEY (a, b))");
    execute(large, "INSERT INTO pairs VALUES (repeat('x', 8000), 7), ('y', 7)");
    String list =
        IntStream.range(0, 60_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    String query =
        "SELECT count(*) FROM pairs WHERE a = repeat('x', 8000) AND b = ANY ('{" + list + "}')";

    assertThat(number(large, query)).isOne();
    try (Connection small = cluster.connect(1)) {
      assertThat(number(small, query)).isOne();
    }
  }

  @Test
  void aConstantThatOnlyTheCoordinatorCouldHoldIsRefused() throws SQLException {
    try (PreparedStatement count =
        large.prepareStatement("SELECT count(*) FROM ours WHERE id <> ?")) {
      count.setString(1, "x".repeat(24 << 20));
      assertThatThrownBy(count::executeQuery)
          .hasMessageContaining("the constants of a scan take more than 8 MB");
    }
  }
}
