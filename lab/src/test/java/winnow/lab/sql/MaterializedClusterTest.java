package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.oracle.Postgres;

/** A view whose groups take more than the heap of the smallest node. */
class MaterializedClusterTest {
  private static final int GROUPS = 1_200_000;
  private static final String ROWS =
      "INSERT INTO t SELECT i, repeat(md5((i %% "
          + GROUPS
          + ")::text), 3), 1 FROM generate_series(%d, %d) i";
  private static final String TOTALS = "SELECT count(*), sum(n), sum(total) FROM p";

  @Test
  void aCursorGetsEachGroupOnceThoughAllKeepersFail(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster(dir, 4, ProcessCluster.freePort(4), Map.of()).up("256m", List.of())) {
      try (Connection db = cluster.connect(0)) {
        execute(db, "CREATE TABLE t (id int PRIMARY KEY, account text, amount int)");
        execute(db, ROWS.formatted(1, GROUPS));
        execute(
            db,
            "CREATE MATERIALIZED VIEW p AS SELECT account, min(id) AS low, count(*) n, sum(amount) total FROM t GROUP BY 1");
        KeptViews.await(db, 3);
        execute(db, ROWS.formatted(GROUPS + 1, GROUPS + 50_000));
        assertThat(rows(db, TOTALS)).containsExactly("1200000|1250000|1250000");
        assertThat(KeptViews.answer(db, TOTALS)).isTrue();
        // On disk, two hex digits of a key share a byte.
        assertThat(number(db, "SELECT min(bytes) FROM sys.materialized_views"))
            .isGreaterThan(GROUPS * 96 / 2);
      }
      Map<Boolean, List<Integer>> keeps =
          Stream.of(0, 1, 2, 3)
              .collect(
                  Collectors.partitioningBy(
                      node -> Files.exists(cluster.folder(node).resolve("groups"))));
      try (Connection db = cluster.connect(Objects.requireNonNull(keeps.get(false)).getFirst())) {
        execute(db, "BEGIN; DECLARE c CURSOR FOR SELECT low, n, account FROM p");
        BitSet seen = new BitSet();
        for (int keeper : Objects.requireNonNull(keeps.get(true))) {
          fetch(db, GROUPS / 4, seen);
          cluster.kill(keeper);
          Folders.delete(cluster.folder(keeper).resolve("groups"));
          cluster.start(keeper);
        }
        fetch(db, GROUPS, seen);
        assertThat(seen.cardinality()).isEqualTo(GROUPS);
        execute(db, "COMMIT");
        KeptViews.await(db, 3);
        assertThat(rows(db, TOTALS)).containsExactly("1200000|1250000|1250000");
      }
    }
  }

  @Test
  void aViewWithLongKeysIsReadOnTheSmallestNode(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(dir, 1, ProcessCluster.freePort(1), Map.of()).up("256m", List.of());
        Connection db = cluster.connect(0)) {
      execute(
          db,
          """
          CREATE TABLE t (id int, version int, account text, PRIMARY KEY (id, version)) WITH (version_column = version);
          INSERT INTO t SELECT i, 0, repeat(md5(i::text), 30000) FROM generate_series(1, 200) i""");
      execute(
          db,
          "CREATE MATERIALIZED VIEW p AS SELECT account, count(*) n, max(id) total FROM latest.t GROUP BY 1");
      KeptViews.await(db, 1);
      assertThat(rows(db, TOTALS)).containsExactly("200|200|20100");
    }
  }

  @Test
  void psqlListsItAndBothKindsOfBackupCarryIt(@TempDir Path dir) throws Exception {
    try (ProcessCluster source = ProcessCluster.start(dir.resolve("source"), 1);
        ProcessCluster target = ProcessCluster.start(dir.resolve("target"), 1);
        Postgres postgres = Postgres.start("fsync=off");
        Connection db = source.connect(0)) {
      execute(
          db,
          "CREATE TABLE t (id int PRIMARY KEY, account text, amount int); "
              + ROWS.formatted(1, 100));
      execute(
          db,
          "CREATE MATERIALIZED VIEW p AS SELECT id % 10 AS tens, count(*) n, sum(amount) total FROM t GROUP BY 1");
      KeptViews.await(db, 1);
      String url = source.endpoints().url();
      assertThat(run("psql", "-XAt", "-v", "ON_ERROR_STOP=1", "-c", "\\dm+", "-c", "\\d+ p", url))
          .contains("p|materialized view", "tens|integer");
      String dump = dir.resolve("dump").toString();
      run("pg_dump", "-Fc", "-f", dump, url);
      run("pg_restore", "-d", postgres.endpoints().url(), dump);
      String backup = dir.resolve("backup").toString();
      source.winnow("backup", backup, "--url", url);
      target.winnow("restore", backup, "--url", target.endpoints().url());
      try (Connection dumped = postgres.endpoints().connect(0);
          Connection restored = target.connect(0)) {
        assertThat(rows(dumped, TOTALS)).containsExactly("10|100|100");
        KeptViews.await(restored, 1);
        execute(restored, ROWS.formatted(100, 101));
        assertThat(rows(restored, TOTALS)).containsExactly("10|101|101");
        assertThat(KeptViews.answer(restored, TOTALS)).isTrue();
      }
    }
  }

  @Test
  void aLargeAggregateThatIsOftenAskedForIsLearnt(@TempDir Path dir) throws Exception {
    String query =
        "SELECT n, count(*) FROM (SELECT account, count(*) n FROM t GROUP BY 1) g GROUP BY 1";
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1);
        Connection db = cluster.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, account int)");
      execute(db, "INSERT INTO t SELECT i, i % 400000 FROM generate_series(1, 1200000) i");
      for (int tries = 0; tries < 100 && !KeptViews.answer(db, query); tries++) {
        assertThat(rows(db, query)).containsExactly("3|400000");
        Pause.millis(200);
      }
      assertThat(KeptViews.answer(db, query)).isTrue();
    }
  }

  @Test
  void aViewThatABadRowHeldUpCatchesUpOverMillionsOfRows(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1);
        Connection db = cluster.connect(0)) {
      execute(
          db,
          """
          CREATE TABLE t (id int, version int, amount int, PRIMARY KEY (id, version)) WITH (version_column = version);
          CREATE MATERIALIZED VIEW p AS SELECT id % 7 AS lot, count(*) n, sum(6 / amount) total FROM latest.t GROUP BY 1;
          INSERT INTO t SELECT i, 0, 1 FROM generate_series(1, 4400) i""");
      KeptViews.await(db, 1);
      assertThat(rows(db, TOTALS)).containsExactly("7|4400|26400");
      execute(db, "INSERT INTO t VALUES (0, 0, 0)");
      refused("22012", db, TOTALS);
      // Every thousandth row amends one of the first.
      execute(
          db,
          "INSERT INTO t SELECT CASE WHEN i % 1000 = 0 THEN i / 1000 ELSE -i END, 1, 3 FROM generate_series(1, 4400000) i");
      execute(db, "INSERT INTO t VALUES (0, 1, 6)");
      for (int tries = 0;
          tries < 100 && !rows(db, "SELECT error FROM sys.materialized_views").contains("");
          tries++) {
        Pause.millis(500);
      }
      assertThat(rows(db, "SELECT error, watermark > 4400000 FROM sys.materialized_views"))
          .containsExactly("|t");
      assertThat(rows(db, TOTALS)).containsExactly("13|4400001|8800001");
      assertThat(KeptViews.answer(db, TOTALS)).isTrue();
    }
  }

  private static String run(String program, String... arguments) throws IOException {
    return ProcessCluster.run(
        Stream.concat(Stream.of(Postgres.program(program).toString()), Stream.of(arguments))
            .toList(),
        Map.of());
  }

  private static void fetch(Connection db, int count, BitSet seen) throws SQLException {
    for (String row : rows(db, "FETCH " + count + " FROM c")) {
      String[] values = row.split("\\|", 3);
      int least = Integer.parseInt(values[0]);
      assertThat(seen.get(least)).isFalse();
      assertThat(values[1]).isEqualTo(least <= 50_000 ? "2" : "1");
      seen.set(least);
    }
  }
}
