package winnow.lab.storm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import winnow.KnownBug;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.tools.backup.Commands;

@Tag("alone")
class FullHeapTest {
  @Test
  void manyReadersOfHugeRowsAreAllAnsweredByTheSmallestNode(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of());
        Connection sql = cluster.up("256m", List.of()).connect(0);
        Crew crew = new Crew()) {
      Sql.execute(sql, "CREATE TABLE huge (id int PRIMARY KEY, t text)");
      for (int id = 1; id <= 3; id++) {
        Sql.execute(sql, "INSERT INTO huge SELECT %d, repeat('a', 6000000)".formatted(id));
      }
      assertThat(Sql.number(sql, "SELECT count(*) FROM huge")).isEqualTo(3);
      Crew.Job reader =
          () -> {
            try (Connection own = cluster.connect(0)) {
              assertThat(Sql.rows(own, "SELECT t FROM huge").stream().map(String::length))
                  .containsExactly(6_000_000, 6_000_000, 6_000_000);
            }
          };
      crew.await(IntStream.range(0, 12).mapToObj(_ -> crew.start("reader", reader)).toList());
    }
  }

  @Test
  void theLargestRowsAreSortedAndBackedUpBySmallNodes(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(folder.resolve("nodes"), 3, ProcessCluster.freePort(3), Map.of());
        Connection sql = cluster.up("256m", List.of()).connect(0)) {
      Sql.execute(sql, "CREATE TABLE huge (id int PRIMARY KEY, t text)");
      RandomGenerator random = new SplittableRandom(1);
      byte[] noise = new byte[5_900_000];
      for (int id = 1; id <= 6; id++) {
        random.nextBytes(noise);
        copy(sql, id, Base64.getEncoder().encodeToString(noise));
      }
      assertThat(
              Sql.rows(sql, "SELECT * FROM huge ORDER BY id DESC").stream()
                  .map(row -> row.charAt(0)))
          .containsExactly('6', '5', '4', '3', '2', '1');
      assertThat(Commands.run(cluster, "backup", folder.resolve("backup")))
          .contains("6 rows added");
      assertThat(IntStream.range(0, 3)).allMatch(node -> cluster.process(node).isPresent());
    }
  }

  @Test
  void fourTablesOfWideRowsAreRestoredAtOnceByASmallNode(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(folder.resolve("nodes"), 1, ProcessCluster.freePort(1), Map.of());
        Connection sql = cluster.up("256m", List.of()).connect(0);
        Crew crew = new Crew()) {
      Sql.execute(sql, "CREATE TABLE huge (id int PRIMARY KEY, t text)");
      RandomGenerator random = new SplittableRandom(1);
      for (int id = 1; id <= 6; id++) {
        byte[] noise = new byte[id % 3 == 0 ? 150_000 : 5_900_000];
        random.nextBytes(noise);
        copy(sql, id, Base64.getEncoder().encodeToString(noise));
      }
      Path backup = folder.resolve("backup");
      assertThat(Commands.run(cluster, "backup", backup)).contains("6 rows added");
      List<String> copies = List.of("a", "b", "c", "d");

      crew.await(
          copies.stream().map(as -> crew.start(as, () -> restore(cluster, backup, as))).toList());

      for (String table : copies) {
        assertThat(Sql.number(sql, "SELECT count(*) FROM " + table)).isEqualTo(6);
      }
    }
  }

  private static void restore(ProcessCluster cluster, Path backup, String table) {
    assertThat(Commands.run(cluster, "restore", backup, "--table", "huge", "--as", table))
        .endsWith("exit 0");
  }

  @Test
  void theLeastAndGreatestOfTheLargestValuesAreFoundByASmallNode(@TempDir Path folder)
      throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of());
        Connection sql = cluster.up("256m", List.of()).connect(0)) {
      Sql.execute(sql, "CREATE TABLE huge (id int PRIMARY KEY, t text)");
      copy(sql, 1, "a".repeat(7_900_000));
      assertThat(Sql.number(sql, "SELECT count(*) FROM huge")).isEqualTo(1);
      KnownBug.shows(
          "out of memory",
          () -> assertThat(Sql.rows(sql, "SELECT min(t), max(t) FROM huge")).hasSize(1));
      assertThat(Sql.number(sql, "SELECT length(t) FROM huge")).isEqualTo(7_900_000);
    }
  }

  @Test
  void groupingsByLargeConstantsLeaveNothingBehind(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of());
        Connection sql = cluster.up("256m", List.of()).connect(0)) {
      Sql.execute(sql, "CREATE TABLE t (id int PRIMARY KEY, v text)");
      Sql.execute(sql, "INSERT INTO t VALUES (1, 'a'), (2, 'b')");
      for (int i = 0; i < 130; i++) {
        String grouping = "SELECT count(*) FROM t GROUP BY v = '" + i + "x".repeat(400_000) + "'";
        assertThat(Sql.number(sql, grouping)).isEqualTo(2);
      }
    }
  }

  @Test
  void aQueryThatTheBudgetMisjudgesIsRefusedAndTheNodeLives(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of());
        Connection sql = cluster.up("256m", List.of("exec.memoryBytes=50000000000")).connect(0)) {
      String sort = "SELECT repeat('x', 1000) || g FROM generate_series(1, 50000000) g ORDER BY 1";
      assertThatThrownBy(() -> Sql.rows(sql, sort)).hasMessageContaining("heap is full");
      assertThat(Sql.number(sql, "SELECT 1")).isEqualTo(1);
    }
  }

  private static void copy(Connection sql, int id, String text) throws Exception {
    sql.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY huge FROM STDIN", new StringReader(id + "\t" + text));
  }
}
