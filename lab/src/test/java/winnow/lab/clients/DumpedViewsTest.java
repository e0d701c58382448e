package winnow.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.oracle.Postgres;

/** A dumped view needs neither its maker's zone nor its tables' keys. */
class DumpedViewsTest {
  private static final String TABLES =
      """
      CREATE TABLE t (id int PRIMARY KEY, at timestamptz, day date, "Old" text);
      INSERT INTO t VALUES (1, '2026-01-01 02:00Z', '2026-01-01', '2026-01-01'),
        (2, '2026-01-01 05:00Z', '2026-01-02', 'b'), (3, '2026-07-01 04:00Z', NULL, 'c');
      CREATE VIEW plain AS SELECT id, at FROM t""";

  private static final List<String> QUERIES =
      """
      SELECT id FROM t WHERE at >= '2026-01-01'
      SELECT id, 'é', '2026-01-01' AS label FROM t WHERE at < E'2026-01-01' AND day = '2026-01-01' AND "Old" = '2026-01-01'
      SELECT id FROM plain WHERE at BETWEEN timestamptz '2026-01-01' AND $$2026-07-01$$::timestamptz
      SELECT id FROM t WHERE at IN ('2026-01-01', '2026-07-01', '2026-01-01 02:00Z', 'infinity')
      SELECT id, '{2026-01-01}' AS label FROM t WHERE at = ANY ('{2026-01-01}')
      SELECT unnest('{2026-01-01, NULL, "2026-11-01 01:30", "2026-03-08 02:30"}'::timestamptz[])
      SELECT id FROM t WHERE ARRAY[at] = '{2026-07-01}'
      SELECT at >= '2026-01-01' AS late, count(*) FROM t GROUP BY at >= '2026-01-01'
      SELECT at FROM t UNION SELECT '2026-01-01'
      SELECT coalesce(NULL, '1800-01-01', at), '2026-01-01'::text::timestamptz AS readers FROM t
      SELECT id, at, count(*) FROM t GROUP BY id
      SELECT * FROM t GROUP BY 1 -- the key
      SELECT id, "Old" FROM t GROUP BY id HAVING at >= '2026-01-01' ORDER BY day
      SELECT x.id, (SELECT count(*) FROM t WHERE t.at <= x.at) FROM t x GROUP BY x.id
      SELECT x.at, y.id, count(*) FROM t x JOIN t y ON y.id < x.id GROUP BY x.id, ROLLUP (y.id)
      WITH g AS (SELECT id, day, rank() OVER (ORDER BY at) FROM t GROUP BY id) SELECT day, rank FROM g
      SELECT public.t.id, public . t."Old" FROM public.t WHERE winnow.public.t.id > 1
      SELECT public.t.* FROM t
      SELECT array_agg(id ORDER BY id) AS ids, count(*) FROM t
      """
          .lines()
          .toList();

  @Test
  void restoredViewsAnswerAsTheyDid(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder.resolve("node"), 1);
        Postgres postgres = Postgres.start("fsync=off", "timezone=UTC");
        Connection db = node.connect(0);
        Connection restored = postgres.endpoints().connect(0)) {
      execute(db, TABLES);
      execute(db, "SET TIME ZONE 'America/New_York'");
      for (int i = 0; i < QUERIES.size(); i++) {
        execute(db, "CREATE VIEW v" + i + " AS " + QUERIES.get(i));
      }
      execute(db, "ALTER TABLE t RENAME \"Old\" TO note");
      number(db, "SELECT watermark()");
      assertThat(definition(db, "v0")).endsWith("at >= '2026-01-01 00:00:00-05';");
      assertThat(definition(db, "v10")).endsWith("GROUP BY id, \"t\".\"at\";");

      dumpInto(postgres, node, folder);
      execute(db, "SET TIME ZONE 'Asia/Tokyo'");
      execute(restored, "SET TIME ZONE 'Asia/Tokyo'");
      for (int i = 0; i < QUERIES.size(); i++) {
        assertThat(rows(restored, "TABLE v" + i))
            .as(QUERIES.get(i))
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(rows(db, "TABLE v" + i));
      }

      execute(db, "CREATE VIEW system AS SELECT name FROM sys.views WHERE name > '2026-01-01'");
      assertThat(definition(db, "system")).endsWith("name > '2026-01-01';");
      execute(db, "CREATE VIEW recent AS SELECT number FROM sys.changes WHERE at > '2026-01-01'");
      assertThat(definition(db, "recent")).endsWith("at > '2026-01-01 00:00:00+09';");
    }
  }

  @Test
  void aRoleThatMayReadOnlyTheViewSeesItAsWritten(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder, 1);
        Connection db = node.connect(0)) {
      execute(db, TABLES + "; CREATE ROLE member LOGIN; GRANT SELECT ON plain TO member");
      execute(db, "ALTER TABLE t RENAME at TO secret");
      String url = "jdbc:postgresql://" + node.endpoints().hosts().getFirst() + "/winnow";
      try (Connection member = DriverManager.getConnection(url, "member", "")) {
        assertThat(rows(member, "SELECT viewname, definition FROM pg_views"))
            .containsExactly("plain|SELECT id, at FROM t;");
      }
    }
  }

  @Test
  void aRoleThatMayReadOnlyTheViewGetsOffsetsButNoHiddenColumn(@TempDir Path folder)
      throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder, 1);
        Connection db = node.connect(0)) {
      String query = "SELECT id FROM (SELECT * FROM t GROUP BY id) g WHERE at >= '2026-01-01%s'";
      execute(db, TABLES + "; SET TIME ZONE 'America/New_York'");
      execute(db, "CREATE VIEW late AS " + query.formatted(""));
      execute(db, "CREATE ROLE member LOGIN; GRANT SELECT ON late TO member");
      String url = "jdbc:postgresql://" + node.endpoints().hosts().getFirst() + "/winnow";
      try (Connection member = DriverManager.getConnection(url, "member", "")) {
        assertThat(definition(member, "late")).isEqualTo(query.formatted(" 00:00:00-05") + ";");
      }
    }
  }

  @Test
  void aTableWithOptionsIsRestoredWithItsRows(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder.resolve("node"), 1);
        Postgres postgres = Postgres.start("fsync=off");
        Connection db = node.connect(0);
        Connection restored = postgres.endpoints().connect(0)) {
      execute(
          db,
          """
          CREATE TABLE t (day date, v int, void boolean, PRIMARY KEY (day, v))
            WITH (version_column = v, cancel_column = void, retention = '90 days',
              expire_after_backup = on, close_column = day, close_after = '100 years');
          INSERT INTO t VALUES ('2026-01-01', 1), ('2026-01-01', 2)""");
      List<String> stored = rows(db, "TABLE t");

      dumpInto(postgres, node, folder);

      assertThat(rows(restored, "TABLE t")).hasSize(2).hasSameElementsAs(stored);
    }
  }

  private static void dumpInto(Postgres postgres, ProcessCluster node, Path folder)
      throws IOException {
    String dump = folder.resolve("dump").toString();
    String source = "postgresql://winnow@" + node.endpoints().hosts().getFirst() + "/winnow";
    run("pg_dump", "-Fc", "-f", dump, source);
    run("pg_restore", "-d", postgres.endpoints().url(), dump);
  }

  private static String definition(Connection db, String view) throws SQLException {
    return rows(db, "SELECT pg_get_viewdef('" + view + "')").getFirst();
  }

  private static void run(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(Postgres.program(program).toString());
    ProcessCluster.run(command, Map.of());
  }
}
