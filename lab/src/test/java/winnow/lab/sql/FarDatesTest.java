package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.oracle.Postgres;
import winnow.node.EmbeddedNode;

/** A date beyond all timestamps compares with them as it does in PostgreSQL. */
class FarDatesTest {
  private static final String TABLES =
      """
      CREATE TABLE days (d date PRIMARY KEY);
      CREATE TABLE times (k int PRIMARY KEY, t timestamp, z timestamptz);
      INSERT INTO days VALUES ('-infinity'), ('2026-01-01'), ('300000-01-01'), ('5000000-01-01'), ('infinity');
      INSERT INTO times VALUES (1, '2026-01-01', '2026-01-01 05:00Z'), (2, 'infinity', 'infinity'), (3, NULL, NULL)""";

  private static final List<String> QUERIES =
      """
      SELECT now()::timestamp < date '5000000-01-01', now() >= date '5000000-01-01'
      SELECT d::text, d > now()::timestamp, d <= now() FROM days
      SELECT k FROM times WHERE t < date '5000000-01-01' AND z <> date '300000-01-01'
      SELECT d::text, k, d < t, d = z, z >= d, d IS DISTINCT FROM t FROM days, times
      SELECT d::text, k FROM days JOIN times ON d = z
      SELECT d::text, k FROM days LEFT JOIN times ON t < d
      SELECT d::text, (SELECT count(*) FROM times WHERE t = d) FROM days
      SELECT k FROM times WHERE t < ANY (SELECT d FROM days WHERE d < 'infinity')
      SELECT k, t = ANY ('{2026-01-01,5000000-01-01}'::date[]), z <> ALL ('{300000-01-01,infinity}'::date[]) FROM times
      SELECT k, z = ANY ('{5000000-01-01,2026-01-01,NULL}'::date[]), t = ANY ('{5000000-01-01}'::date[]) FROM times
      SELECT k FROM times WHERE z = ANY ('{5000000-01-01,300000-01-01,2026-01-01}'::date[])
      SELECT k, d::text, t = ANY (ARRAY[d, '300000-01-01']) FROM times, days
      SELECT k FROM times WHERE t::date::timestamp = ANY ('{5000000-01-01,2026-01-01}'::date[])
      SELECT k, t = ANY (a), z <> ALL (a), t::date = ANY (a) FROM times, (SELECT array_agg(d) a FROM days) x
      SELECT k, z = ANY (a) FROM times, (SELECT array_agg(nullif(d, 'infinity')) a FROM days) x
      SELECT d::text, d = ANY (a) FROM days, (SELECT array_agg(t) a FROM times WHERE k < 3) x
      SELECT d::text, d = ANY (a) FROM days, (SELECT array_agg(d) a FROM days WHERE d < '400000-01-01') x
      SELECT d::text FROM days WHERE d IN (timestamp '2026-01-01', timestamp 'infinity')
      SELECT a.d::text, b.d::text FROM days a, days b, times WHERE k = 1 AND a.d IN (b.d, t)
      """
          .lines()
          .toList();

  @Test
  void aFarDateCanBeComparedWithATimestamp(@TempDir Path folder) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(folder);
        Postgres postgres = Postgres.start("fsync=off");
        Connection db = node.connect(0);
        Connection oracle = postgres.endpoints().connect(0)) {
      execute(db, TABLES);
      execute(oracle, TABLES);
      for (String zone : List.of("UTC", "America/New_York")) {
        execute(db, "SET TIME ZONE '" + zone + "'");
        execute(oracle, "SET TIME ZONE '" + zone + "'");
        for (String query : QUERIES) {
          assertThat(rows(db, query))
              .as(query)
              .containsExactlyInAnyOrderElementsOf(rows(oracle, query));
        }
        refused("22008", db, "SELECT d::timestamp = date '5000000-01-01' FROM days");
      }
    }
  }
}
