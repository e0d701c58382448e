package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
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
