package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

class ViewsTest {
  @TempDir static Path folder;
  private static EmbeddedNode node;
  private static Connection db;

  @BeforeAll
  static void start() throws Exception {
    node = EmbeddedNode.start(folder);
    db = node.connect(0);
  }

  @AfterAll
  static void stop() throws Exception {
    db.close();
    node.close();
  }

  @BeforeEach
  void fill() throws SQLException {
    execute(db, "DROP TABLE IF EXISTS t, u, old CASCADE");
    execute(db, "CREATE TABLE t (k int PRIMARY KEY, a text, m numeric(9,2))");
    execute(db, "INSERT INTO t VALUES (1, 'x', 1.5), (2, 'x', 2), (3, 'y', 4), (1, 'z', 9)");
    execute(
        db,
        "CREATE VIEW net (account) AS SELECT t.a, sum(m) AS total FROM t GROUP BY 1 ORDER BY 1 DESC");
  }

  @Test
  void aViewShowsItsQuerysRowsAndIsListed() throws SQLException {
    assertThat(rows(db, "TABLE net")).containsExactly("y|4.00", "x|3.50");
    assertThat(rows(db, "WITH t AS (SELECT 1) SELECT total FROM net WHERE account = 'x'"))
        .containsExactly("3.50");
    assertThat(
            rows(
                db,
                "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'net' ORDER BY ordinal_position"))
        .containsExactly("account|text", "total|numeric");
    assertThat(
            rows(
                    db,
                    "SELECT relkind, pg_get_viewdef(oid) FROM pg_class WHERE oid = 'net'::regclass")
                .getFirst())
        .isEqualTo(
            "v|SELECT * FROM (SELECT t.a, sum(m) AS total FROM t GROUP BY 1 ORDER BY 1 DESC) AS \"net\" (\"account\", \"total\");");
    refused("42P01", db, "TABLE raw.net");
    refused("42809", db, "INSERT INTO net VALUES ('x', 1)");
    refused("42P07", db, "CREATE TABLE net (k int PRIMARY KEY)");
    refused("42P07", db, "CREATE VIEW t AS SELECT 1");
    refused("42701", db, "CREATE VIEW twice AS SELECT k, k FROM t");
  }

  @Test
  void aReplacedViewKeepsItsColumnsAndCannotReadItself() throws SQLException {
    execute(db, "CREATE VIEW top AS SELECT * FROM net");
    assertThat(rows(db, "TABLE top")).hasSize(2);
    execute(
        db,
        "CREATE OR REPLACE VIEW net AS SELECT a AS account, sum(m) AS total, 1 AS more FROM t WHERE k = 3 GROUP BY 1");

    assertThat(rows(db, "TABLE top")).containsExactly("y|4.00");
    refused("42P16", db, "CREATE OR REPLACE VIEW net AS SELECT a AS account FROM t");
    refused("42P17", db, "CREATE OR REPLACE VIEW net AS SELECT *, 1 AS more FROM top");
  }

  @Test
  void whatAViewReadsIsDroppedOnlyWithIt() throws SQLException {
    execute(db, "CREATE VIEW top AS SELECT * FROM net");
    refused("2BP01", db, "DROP TABLE t");
    refused("2BP01", db, "DROP VIEW net");
    refused("42809", db, "DROP TABLE top");
    execute(db, "BEGIN; DROP VIEW net, top; ROLLBACK");
    assertThat(rows(db, "SELECT viewname FROM pg_views")).containsExactlyInAnyOrder("net", "top");

    execute(db, "DROP TABLE t CASCADE");
    assertThat(rows(db, "SELECT viewname FROM pg_views")).isEmpty();
  }

  @Test
  void aViewFollowsRenamesAndShowsNoLaterColumn() throws SQLException {
    execute(db, "CREATE VIEW everything AS SELECT * FROM public.t WHERE t.k = 1");
    execute(
        db,
        "ALTER TABLE t ADD secret text; ALTER TABLE t RENAME a TO b; ALTER TABLE t RENAME TO u");
    execute(db, "ALTER VIEW everything RENAME TO first");

    assertThat(rows(db, "SELECT *, a FROM first")).containsExactly("1|x|1.50|x");
    assertThat(rows(db, "SELECT b FROM excluded.u")).containsExactly("z");
    assertThat(rows(db, "SELECT pg_get_viewdef('first')"))
        .containsExactly(
            "SELECT * FROM (SELECT \"k\", \"b\" AS \"a\", \"m\" FROM public.\"u\") AS \"t\" WHERE t.k = 1;");
    refused("42P01", db, "TABLE t");
    refused("42P07", db, "ALTER TABLE u RENAME TO net");
  }

  @Test
  void aTableIsMadeFromAQueryAndSwappedInAtOnce() throws SQLException {
    execute(
        db,
        """
        BEGIN; CREATE TABLE u (PRIMARY KEY (account)) AS TABLE net;
        ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t; DROP TABLE old CASCADE; COMMIT""");
    execute(db, "INSERT INTO t VALUES ('x', 0), ('w', 1)");

    assertThat(rows(db, "TABLE t ORDER BY 1")).containsExactly("w|1.00", "x|3.50", "y|4.00");
    assertThat(rows(db, "SELECT name FROM sys.tables")).containsExactly("t");
  }

  @Test
  void aTableFromAQueryNeedsAKeyAndExactTypesAndIsMadeWholeOrNotAtAll() throws SQLException {
    refused("42P16", db, "CREATE TABLE u AS TABLE t");
    refused("0A000", db, "CREATE TABLE u PRIMARY KEY (k) AS SELECT k, m / 3 AS third FROM t");
    refused("22012", db, "CREATE TABLE u PRIMARY KEY (k) AS SELECT k, 1 / (k - 3) AS x FROM t");
    refused("42P01", db, "TABLE u");

    execute(db, "CREATE TABLE u (id bigint PRIMARY KEY, name) AS TABLE t WITH NO DATA");
    assertThat(
            rows(db, "SELECT name, type FROM sys.columns WHERE table_name = 'u' ORDER BY position"))
        .containsExactly("id|bigint", "name|text", "m|numeric(9,2)");
    assertThat(rows(db, "TABLE u")).isEmpty();
  }

  @Test
  void onlyFlywaysTableMayGetItsKeyLaterAndHaveADefault() throws SQLException {
    execute(
        db,
        """
      CREATE TABLE u (installed_rank int NOT NULL, installed_on timestamp NOT NULL DEFAULT now(), success bool);
      ALTER TABLE u ADD CONSTRAINT u_pk PRIMARY KEY (installed_rank); CREATE INDEX u_s_idx ON u (success);
      INSERT INTO u (installed_rank, success) VALUES (1, true)""");

    assertThat(rows(db, "SELECT installed_rank FROM u WHERE installed_on > '2020-01-01'"))
        .containsExactly("1");
    refused("0A000", db, "ALTER TABLE u ADD CONSTRAINT other PRIMARY KEY (success)");
    refused(
        "0A000", db, "CREATE TABLE old (k int PRIMARY KEY, installed_on timestamp DEFAULT now())");
  }
}
