package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;

/** A join hands its columns on as dictionaries, in which NULLs and values must stay apart. */
class JoinedNullsTest {
  @TempDir Path dir;

  @Test
  void aJoinedUuidIsNullOnlyWhereNoRowMatches() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection sql = node.connect(0)) {
      Sql.execute(sql, "CREATE TABLE sent (ticket uuid PRIMARY KEY, n int)");
      Sql.execute(sql, "CREATE TABLE confirmed (ticket uuid PRIMARY KEY)");
      Sql.execute(
          sql, "INSERT INTO sent SELECT md5(n::text)::uuid, n FROM generate_series(1, 9) n");
      Sql.execute(sql, "INSERT INTO confirmed SELECT ticket FROM sent WHERE n > 2");

      assertThat(
              Sql.rows(
                  sql,
                  """
                  SELECT sum(n) FILTER (WHERE c.ticket IS NULL), sum(num_nonnulls(c.ticket))
                  FROM sent s LEFT JOIN confirmed c ON c.ticket = s.ticket"""))
          .containsExactly("3|7");
    }
  }

  @Test
  void aTextKeyBesideAlternativesLosesNoMatch() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection sql = node.connect(0)) {
      Sql.execute(sql, "CREATE TABLE t (ref int PRIMARY KEY, uti int, venue text, book uuid)");
      Sql.execute(
          sql,
          "INSERT INTO t SELECT n, -n, 'X' || n % 3, md5((n % 3)::text)::uuid FROM generate_series(1, 300) n");

      for (String key :
          List.of("a.venue = b.venue", "lower(a.venue) = lower(b.venue)", "a.book = b.book")) {
        assertThat(
                Sql.rows(
                    sql,
                    "SELECT count(*) FROM t a JOIN t b ON "
                        + key
                        + " AND (a.ref = b.ref OR a.uti = b.uti)"))
            .as(key)
            .containsExactly("300");
      }
    }
  }

  @Test
  void aWideNumericWithNullsIsAKeyOfASecondJoin() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection sql = node.connect(0)) {
      Sql.execute(sql, "CREATE TABLE fills (n int PRIMARY KEY, desk int, party numeric(24,0))");
      Sql.execute(sql, "CREATE TABLE desks (desk int PRIMARY KEY, city text)");
      Sql.execute(sql, "CREATE TABLE parties (party numeric(24,0) PRIMARY KEY, name text)");
      Sql.execute(
          sql,
          "INSERT INTO fills SELECT n, n % 3, nullif(n % 4, 0) FROM generate_series(1, 120) n");
      Sql.execute(sql, "INSERT INTO desks VALUES (0, 'Oslo')");
      Sql.execute(sql, "INSERT INTO parties VALUES (2, 'Two')");

      assertThat(
              Sql.rows(
                  sql,
                  """
                  SELECT count(city), count(name)
                  FROM fills LEFT JOIN desks USING (desk) LEFT JOIN parties USING (party)
                  WHERE n % 2 = 0"""))
          .containsExactly("20|30");
    }
  }
}
