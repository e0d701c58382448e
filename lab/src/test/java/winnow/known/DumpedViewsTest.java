package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.oracle.Postgres;

/** Views that a dump does not carry into PostgreSQL as they are. */
class DumpedViewsTest {
  @Test
  void restoredViewsAnswerAsTheyDid(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder.resolve("node"), 1);
        Postgres postgres = Postgres.start("fsync=off", "timezone=UTC");
        Connection db = node.connect(0);
        Connection restored = postgres.endpoints().connect(0)) {
      execute(
          db,
          """
          SET TIME ZONE 'America/New_York';
          CREATE TABLE t (id int PRIMARY KEY, at timestamptz); INSERT INTO t VALUES (1, '2026-01-01 02:00Z');
          CREATE VIEW this_year AS SELECT id FROM t WHERE at >= '2026-01-01';
          CREATE VIEW by_key AS SELECT id, at, count(*) FROM t GROUP BY id""");
      number(db, "SELECT watermark()");
      assertThat(number(db, "SELECT count(*) FROM this_year")).isZero();
      assertThat(number(db, "SELECT count(*) FROM by_key")).isOne();

      String dump = folder.resolve("dump").toString();
      String source = "postgresql://winnow@" + node.endpoints().hosts().getFirst() + "/winnow";
      run("pg_dump", "-Fc", "-f", dump, source);
      KnownBug.shows(
          "must appear in the GROUP BY clause",
          () -> run("pg_restore", "-d", postgres.endpoints().url(), dump));
      KnownBug.shows(
          "rows since the maker's New Year",
          () ->
              assertThat(number(restored, "SELECT count(*) FROM this_year"))
                  .as("rows since the maker's New Year")
                  .isZero());
    }
  }

  private static void run(String program, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(Postgres.program(program).toString());
    ProcessCluster.run(command, Map.of());
  }
}
