package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.View;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

class MaterializedViewsTest {
  private static final String TABLE =
      """
      CREATE TABLE t (id int PRIMARY KEY, account text, amount int, rate float8, at timestamptz);
      INSERT INTO t VALUES (1, 'a', 10, 1, '2026-01-01 23:00+00'), (2, 'a', 5, 1, '2026-01-02 01:00+00'), (3, 'b', 1, 1, NULL), (3, 'b', 9, 1, NULL)""";
  private static final String VIEW =
      "CREATE MATERIALIZED VIEW p (account, total) AS SELECT account, sum(amount) FROM t WHERE amount + 1 > 0 GROUP BY 1";

  private static final String VERSIONED =
      "CREATE TABLE e (id int, v int, x text, PRIMARY KEY (id, v)) WITH (version_column = v)";

  private static final String CACHE_MISSES =
      "SELECT value::bigint FROM sys.meters WHERE name = 'winnow.query.cache' AND tags LIKE '%miss%'";
  private static final String KEPT_READS =
      "SELECT value::bigint FROM sys.meters WHERE name = 'winnow.query.groups.reads'";

  @TempDir Path dir;
  private EmbeddedNode node;
  private Connection db;

  @BeforeEach
  void makeView() throws Exception {
    start();
    execute(db, TABLE);
    execute(db, VIEW);
    KeptViews.await(db, 1);
  }

  private void start() throws Exception {
    node = EmbeddedNode.start(dir);
    db = node.connect(0);
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  /** Waits until no file is a draft: a keeper writes one whenever it takes in new rows. */
  private List<Path> files() throws IOException {
    for (int tries = 0; ; tries++) {
      try (Stream<Path> all = Files.list(dir.resolve("node-0/groups"))) {
        List<Path> files = all.toList();
        if (files.stream().noneMatch(file -> file.getFileName().toString().startsWith("draft"))) {
          return files;
        }
        assertThat(tries).as("a draft is left among %s", files).isLessThan(200);
      }
      Pause.millis(50);
    }
  }

  @Test
  void anErrorNamesThePartThatCannotBeKept() {
    String cases =
        """
        SELECT * FROM t | without GROUP BY
        SELECT 1 | no table
        SELECT count(*) FROM t a JOIN t b USING (id) | join
        SELECT count(*) FROM t WHERE id IN (SELECT amount FROM t) | subquery
        SELECT count(DISTINCT account) FROM t | count(DISTINCT
        SELECT stddev(amount) FROM t | stddev()
        SELECT sum(rate) FROM t | floats
        SELECT count(*) FROM t WHERE at > now() | now()
        SELECT sum(amount) FROM t WHERE random() < 0.5 | random()
        SELECT account FROM t GROUP BY 1 LIMIT 1 | LIMIT
        SELECT rank() OVER (ORDER BY count(*)) FROM t GROUP BY account | window
        SELECT count(*) FROM t UNION ALL SELECT count(*) FROM t | UNION
        SELECT account, count(*) FROM t GROUP BY ROLLUP (account) | grouping sets
        SELECT max(n) FROM (SELECT count(*) n FROM t GROUP BY account) g | second level
        SELECT count(*) FROM raw.t | raw rows
        SELECT count(*) FROM keys.t | keys rows
        SELECT count(*) FROM sys.nodes | sys
        SELECT sum(total) FROM p | another view""";
    for (String line : cases.lines().toList()) {
      String[] parts = line.split(" \\| ", 2);
      assertThat(refused("0A000", db, "CREATE MATERIALIZED VIEW bad AS " + parts[0]))
          .contains("a materialized view cannot have", parts[1]);
    }
  }

  @Test
  void itsStatementsTakeNoOtherKindOfRelation() throws Exception {
    execute(db, "CREATE VIEW plain AS TABLE p; REFRESH MATERIALIZED VIEW CONCURRENTLY p WITH DATA");
    execute(db, VIEW.replace("VIEW", "VIEW IF NOT EXISTS") + " WITH NO DATA");
    refused("42P07", db, VIEW);
    refused("42P01", db, "REFRESH MATERIALIZED VIEW none");
    for (String wrong :
        List.of(
            "DROP VIEW p",
            "DROP TABLE p",
            "DROP MATERIALIZED VIEW plain",
            "REFRESH MATERIALIZED VIEW t",
            "ALTER VIEW p RENAME TO q",
            "CREATE OR REPLACE VIEW p AS SELECT 1")) {
      refused("42809", db, wrong);
    }
    refused("2BP01", db, "DROP MATERIALIZED VIEW p");
    assertThat(rows(db, "SELECT matviewname FROM pg_matviews")).containsExactly("p");
    assertThat(rows(db, "SELECT viewname FROM pg_views")).containsExactly("plain");
    assertThat(rows(db, "SELECT relname FROM pg_class WHERE relkind = 'm'")).containsExactly("p");
    assertThat(rows(db, "SELECT name, stored_rows, bytes > 0 FROM sys.materialized_views"))
        .containsExactly("p|2|t");
  }

  @Test
  void itsGroupsOutlastRenamesAndEndWithIt() throws Exception {
    execute(
        db,
        """
        ALTER MATERIALIZED VIEW p RENAME TO q; ALTER TABLE t RENAME amount TO cents;
        ALTER TABLE t ADD amount int; ALTER TABLE t RENAME TO u""");
    execute(db, "INSERT INTO u (id, account, cents, amount) VALUES (4, 'b', 2, 100)");
    assertThat(KeptViews.answer(db, "TABLE q")).isTrue();
    assertThat(rows(db, "TABLE q")).containsExactlyInAnyOrder("a|15", "b|3");
    refused("2BP01", db, "DROP TABLE u");
    execute(db, "DROP TABLE u CASCADE");
    for (int tries = 0; tries < 200 && !files().isEmpty(); tries++) {
      Pause.millis(50);
    }
    assertThat(files()).isEmpty();
  }

  @Test
  void aRoleMayReadItWithoutItsTable() throws Exception {
    execute(db, "CREATE ROLE boss PASSWORD 'secret' IN ROLE admin");
    try (Connection boss = as("boss")) {
      execute(boss, "CREATE ROLE clerk PASSWORD 'secret'");
      try (Connection clerk = as("clerk")) {
        refused("42501", clerk, "TABLE p");
        assertThat(rows(clerk, "TABLE sys.materialized_views")).isEmpty();
        execute(boss, "GRANT SELECT ON p TO clerk");
        long before = number(boss, KEPT_READS);
        assertThat(rows(clerk, "SELECT total FROM p WHERE account = 'a'")).containsExactly("15");
        assertThat(number(boss, KEPT_READS)).isEqualTo(before + 1);
        refused(
            "42501", clerk, "SELECT account, sum(amount) FROM t WHERE amount + 1 > 0 GROUP BY 1");
        refused("42501", clerk, "DROP MATERIALIZED VIEW p");
      }
    }
  }

  private Connection as(String role) throws SQLException {
    return new Endpoints(node.endpoints().hosts(), role, "secret", "winnow", "").connect(0);
  }

  @Test
  void aReaderInAnotherZoneGetsItsOwnDays() throws Exception {
    execute(
        db,
        "SET TIME ZONE 'UTC'; CREATE MATERIALIZED VIEW days AS SELECT at::date, count(*) FROM t WHERE id < 3 GROUP BY 1");
    KeptViews.await(db, 2);
    assertThat(rows(db, "TABLE days")).containsExactlyInAnyOrder("2026-01-01|1", "2026-01-02|1");
    execute(db, "SET TIME ZONE 'Asia/Tokyo'");
    assertThat(rows(db, "TABLE days")).containsExactly("2026-01-02|2");
    assertThat(KeptViews.answer(db, "TABLE p")).isTrue();
  }

  @Test
  void theRowsAfterItsLastRunAreTestedInTheReadersZone() throws Exception {
    execute(db, "CREATE TABLE z (id int PRIMARY KEY, day date, n int)");
    execute(db, "INSERT INTO z VALUES (1, '2026-01-02', 1)");
    execute(db, "CREATE MATERIALIZED VIEW zs AS SELECT day, sum(6 / n) FROM z GROUP BY 1");
    KeptViews.await(db, 2);
    // The second of these stops the view, so that the first is read for each reader anew.
    execute(db, "INSERT INTO z VALUES (2, '2026-01-02', 2), (3, '2025-01-01', 0)");
    execute(db, "SET TIME ZONE 'America/New_York'");
    String query = "SELECT sum FROM zs WHERE day > timestamptz '2026-01-01 22:00'";
    assertThat(rows(db, query)).containsExactly("9");
    assertThat(KeptViews.answer(db, query)).isTrue();
  }

  @Test
  void aRowThatItsQueryFailsOnIsStoredAndFailsOnlyItsReaders() throws Exception {
    execute(
        db,
        "CREATE MATERIALIZED VIEW shares AS SELECT account, sum(100 / amount) FROM t GROUP BY 1");
    KeptViews.await(db, 2);
    execute(db, "INSERT INTO t (id, account, amount) VALUES (4, 'b', 0), (5, 'a', 100)");
    refused("22012", db, "TABLE shares");
    assertThat(rows(db, "SELECT * FROM shares WHERE account = 'a'")).containsExactly("a|31");
    assertThat(rows(db, "SELECT error FROM sys.materialized_views WHERE name = 'shares'"))
        .containsExactly("22012");
  }

  @Test
  void expiredRowsLeaveItAtOnce() throws Exception {
    long before = number(db, "SELECT watermark()");
    execute(db, "INSERT INTO t (id, account, amount) VALUES (4, 'b', 2), (1, 'b', 50)");
    assertThat(rows(db, "TABLE p")).containsExactlyInAnyOrder("a|15", "b|3");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + before);
    assertThat(rows(db, "TABLE p")).containsExactly("b|2");
    KeptViews.await(db, 1);
    assertThat(KeptViews.answer(db, "TABLE p")).isTrue();
    assertThat(rows(db, "TABLE p")).containsExactly("b|2");
  }

  @ParameterizedTest
  @CsvSource({
    "numeric, 1.0, 1.00",
    "float8, -0, 0",
    "real, 0, -0",
    "interval, 1 day, 24:00:00",
    "bpchar, 'a ', a"
  })
  void anAmendmentToAnEqualValueShowsItsOwnSpelling(String type, String first, String second)
      throws Exception {
    execute(db, VERSIONED + "; INSERT INTO e VALUES (1, 1, '" + first + "')");
    execute(
        db, "CREATE MATERIALIZED VIEW g AS SELECT DISTINCT x::%s FROM latest.e".formatted(type));
    execute(
        db, "CREATE MATERIALIZED VIEW m (x) AS SELECT max(x::%s) FROM latest.e".formatted(type));
    KeptViews.await(db, 3);
    execute(db, "INSERT INTO e VALUES (1, 2, '" + second + "')");
    for (String view : List.of("g", "m")) {
      assertThat(rows(db, "SELECT concat(x) FROM " + view)).containsExactly(second);
      assertThat(KeptViews.answer(db, "TABLE " + view)).isTrue();
    }
  }

  @Test
  void whatWasKeptOfLatestRowsBeforeAShardWasOutvotedIsNotUsedEvenAfterARestart() throws Exception {
    execute(db, VERSIONED + "; INSERT INTO e VALUES (1, 1, 'old'), (1, 2, 'new')");
    Path unversioned = files().getFirst();
    execute(db, "CREATE MATERIALIZED VIEW g AS SELECT DISTINCT x FROM latest.e");
    KeptViews.await(db, 2);
    Path doubted =
        files().stream().filter(file -> !file.equals(unversioned)).findAny().orElseThrow();
    byte[] bytes = Files.readAllBytes(doubted);
    String cached = "SELECT max(x) FROM latest.e";
    rows(db, cached);
    long misses = number(db, CACHE_MISSES);

    node.ledger().propose(new OrderCommand.DoubtSupersessions()).join();
    assertThat(rows(db, cached)).containsExactly("new");
    assertThat(number(db, CACHE_MISSES)).isEqualTo(misses + 1);
    stop();
    Files.write(doubted, bytes);
    start();
    KeptViews.await(db, 2);
    for (int tries = 0; tries < 200 && Files.exists(doubted); tries++) {
      Pause.millis(50);
    }
    assertThat(files()).hasSize(2).contains(unversioned).doesNotContain(doubted);
    assertThat(rows(db, "TABLE g")).containsExactly("new");
  }

  @Test
  void aStoredViewThatCannotBePlannedFailsOnlyItsReaders() throws Exception {
    View p = Objects.requireNonNull(node.ledger().state().catalog().views().get("p"));
    String sql = p.sql().replace("sum(", "no_such_function(");
    View broken =
        new View(p.id() + 1, "broken", Revision.NONE, sql, p.fields(), p.reads(), p.zone(), true);
    node.ledger().propose(new RelationCommand.PutView(broken)).join();
    execute(db, "INSERT INTO t (id, account, amount) VALUES (4, 'b', 2)");
    assertThat(rows(db, "TABLE p")).containsExactlyInAnyOrder("a|15", "b|3");
    assertThat(KeptViews.answer(db, "TABLE p")).isTrue();
    refused("42883", db, "TABLE broken");
    assertThat(rows(db, "SELECT name, error FROM sys.materialized_views"))
        .containsExactlyInAnyOrder("p|", "broken|42883");
    execute(db, "DROP MATERIALIZED VIEW broken");
  }

  @Test
  void aRestartKeepsItsFile() throws Exception {
    Path file = files().getFirst();
    FileTime written = Files.getLastModifiedTime(file);
    stop();
    start();
    KeptViews.await(db, 1);
    execute(db, "INSERT INTO t (id, account, amount) VALUES (4, 'b', 2)");
    assertThat(rows(db, "TABLE p")).containsExactlyInAnyOrder("a|15", "b|3");
    assertThat(Files.getLastModifiedTime(file)).isEqualTo(written);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedFileIsComputedAgain(boolean truncated) throws Exception {
    Path file = files().getFirst();
    stop();
    byte[] bytes = Files.readAllBytes(file);
    bytes[40] ^= 1;
    Files.write(file, Arrays.copyOf(bytes, bytes.length - (truncated ? 9 : 0)));
    start();
    KeptViews.await(db, 1);
    for (int tries = 0; tries < 200 && !KeptViews.answer(db, "TABLE p"); tries++) {
      assertThat(rows(db, "TABLE p")).containsExactlyInAnyOrder("a|15", "b|1");
      Pause.millis(50);
    }
    assertThat(KeptViews.answer(db, "TABLE p")).isTrue();
    assertThat(rows(db, "TABLE p")).containsExactlyInAnyOrder("a|15", "b|1");
  }
}
