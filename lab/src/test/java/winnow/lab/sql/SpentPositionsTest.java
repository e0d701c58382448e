package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.ledger.LedgerState;
import winnow.node.EmbeddedNode;

/** A job's position is the number of a row. The keys of day 1 are spent, and day 2 is open. */
class SpentPositionsTest extends OnSpendingNode {
  private static final String JOB = "SELECT count(*) FROM t WHERE _seq > ";
  private static final String DAY_ZERO = "(current_date - current_date)";
  private static final String KEYS_ARE_GONE =
      """
      SELECT sum(value) < 100 AND NOT EXISTS (TABLE keys.t)
      FROM sys.meters WHERE name = 'winnow.judge.keys'""";

  @BeforeAll
  @Timeout(120)
  void spend() throws SQLException {
    execute(db, "CREATE TABLE t (d int, k int, amount int, PRIMARY KEY (d, k))");
    execute(db, "INSERT INTO t SELECT 1, g, 1 FROM generate_series(1, 100) g");
    execute(db, "ALTER TABLE t CLOSE d BEFORE 2");
    expireAll("t");
    await(KEYS_ARE_GONE);
    execute(db, "INSERT INTO t SELECT 2, g, 1 FROM generate_series(1, 10) g");
    execute(db, "CREATE TABLE jobs (name text PRIMARY KEY, d bigint, k int)");
    execute(db, "INSERT INTO jobs VALUES ('1 50', 1, 50), ('2 50', 2, 50), ('2 4', 2, 4)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT _seq FROM t WHERE d = %d AND k = %d)",
        "(SELECT _seq FROM keys.t WHERE d = %d AND k = %d)",
        "(SELECT max(_seq) FROM t WHERE d = %d AND k IN (%d, 0))",
        "(SELECT p._seq FROM t p JOIN jobs USING (d, k) WHERE name = '%d %d')",
        "(SELECT p._seq FROM jobs LEFT JOIN keys.t p USING (d, k) WHERE name = '%d %d')",
        "(SELECT _seq FROM t WHERE (d, k) IN (SELECT d, k FROM jobs WHERE name = '%d %d'))",
        "(SELECT _seq FROM keys.t WHERE (d, k) IN (SELECT d, k FROM jobs WHERE name = '%d %d') AND NOT _excluded)",
        "(SELECT _seq FROM t WHERE amount = 1 AND d = " + DAY_ZERO + " + %d AND k = %d)",
        """
        (SELECT _seq FROM t WHERE d = (SELECT d FROM jobs WHERE name = '%1$d %2$d')
          AND k = (SELECT k FROM jobs WHERE name = '%1$d %2$d'))"""
      })
  void aPositionThatFindsNoRowIsRefused(String position) throws SQLException {
    refused("72000", db, JOB + position.formatted(1, 50));

    refused("72000", db, JOB + position.formatted(2, 50));
    assertThat(number(db, JOB + position.formatted(2, 50) + " AND _seq >= 0")).isZero();
    assertThat(number(db, JOB + position.formatted(2, 4))).isEqualTo(6);

    for (String job :
        List.of(
            "SELECT name FROM jobs WHERE _seq > #",
            "SELECT arrival_time(_seq) FROM jobs WHERE _seq > #",
            "SELECT name FROM jobs WHERE arrival_time(_seq) >= arrival_time(#)")) {
      String query = job.replace("#", position);
      refused("72000", db, query.formatted(1, 50));
      refused("72000", db, query.formatted(2, 50));
      assertThat(rows(db, query.formatted(2, 4))).as(job).hasSize(3);
    }
  }

  @Test
  void soIsOneForWhichAResendCouldStandIn() {
    refused("72000", db, JOB + "(SELECT _seq FROM raw.t WHERE d = 1 AND k = 50)");
    refused("72000", db, JOB + "(SELECT _seq FROM raw.t WHERE d = 2 AND k = 4)");
  }

  @Test
  void aPartOfTheKeyCanSeekASpentOneToo() {
    refused("72000", db, JOB + "(SELECT _seq FROM keys.t WHERE k = 50)");
    refused("72000", db, JOB + "(SELECT max(_seq) FROM keys.t WHERE d = 1)");
  }

  @Test
  void aSpentKeyIsNoPositionForAnotherTable() throws SQLException {
    String job =
        "SELECT count(*) FROM jobs WHERE _seq > (SELECT _seq FROM keys.t WHERE k = 4 AND d = ";
    assertThat(number(db, job + "2)")).isEqualTo(3);

    refused("72000", db, job + "1)");
  }

  @Test
  void aSpentKeyThatIsSoughtByTheClockIsRefused() {
    String job =
        "SELECT count(*) FROM jobs WHERE arrival_time(_seq) > (SELECT arrival_time(_seq) FROM t WHERE amount = 1 AND k = 50 AND d = ";
    refused("72000", db, job + "1)");
    refused("72000", db, job + DAY_ZERO + " + 1)");
  }

  @Test
  void aRoleMaySeekItsPositionThroughAView() throws SQLException {
    execute(db, "CREATE VIEW marks AS SELECT d, k, _seq AS seq FROM t WHERE k < 1000");
    execute(db, "CREATE ROLE clerk; GRANT SELECT ON marks, jobs TO clerk");
    String job =
        "SELECT name FROM jobs WHERE _seq > (SELECT seq FROM marks WHERE d = 2 AND k = %d)";
    try (Connection clerk = DriverManager.getConnection(db.getMetaData().getURL(), "clerk", "")) {
      assertThat(rows(clerk, job.formatted(4))).hasSize(3);

      refused("72000", clerk, job.formatted(50));
      assertThat(rows(clerk, job.formatted(50) + " AND _seq >= 0")).isEmpty();
    }
  }

  @Test
  void aNodeThatHasYetToHearOfTheClosingRefusesASpentKeyToo(@TempDir Path folder) throws Exception {
    AtomicReference<LedgerState> old = new AtomicReference<>();
    Map<String, String> settings = Map.of("extent.rows", "100", "expiry.graceMillis", "0");
    try (EmbeddedNode lagging =
            EmbeddedNode.startWithState(
                folder, now -> old.get() != null && isInAQuery() ? old.get() : now, settings);
        Connection sql = lagging.connect(0)) {
      execute(
          sql, "CREATE TABLE t (d int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100)");
      execute(sql, "ALTER TABLE t EXPIRE BEFORE " + number(sql, "SELECT watermark()"));
      LedgerState beforeClosing = lagging.ledger().state();
      execute(sql, "ALTER TABLE t CLOSE d BEFORE 101");
      await(sql, KEYS_ARE_GONE);
      old.set(beforeClosing);

      refused("72000", sql, JOB + "(SELECT _seq FROM t WHERE d = 50)");
    }
  }

  /** The key shards stand for those of a node that is up to date. */
  private static boolean isInAQuery() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().startsWith("winnow.query.")));
  }

  @Test
  void theArrivalTimeOfASpentKeyIsRefused() throws SQLException {
    String job =
        """
        SELECT count(*) FROM t
        WHERE arrival_time(_seq) > (SELECT arrival_time(_seq) FROM t WHERE d = %d AND k = 50)""";

    refused("72000", db, job.formatted(1));
    assertThat(number(db, job.formatted(2) + " AND _seq >= 0")).isZero();
  }

  @Test
  void aViewsReaderCannotTellWhetherASpentKeyCame() throws SQLException {
    String view = "CREATE VIEW %s AS " + JOB + "(SELECT _seq FROM t WHERE d = %d AND k = %d)";
    execute(db, view.formatted("came", 1, 50));
    execute(db, view.formatted("never_came", 1, 500));
    execute(db, view.formatted("kept", 2, 4));
    execute(db, "CREATE ROLE member; GRANT SELECT ON came, never_came, kept TO member");
    try (Connection member = DriverManager.getConnection(db.getMetaData().getURL(), "member", "")) {
      assertThatThrownBy(() -> rows(member, "TABLE came")).hasMessageContaining("a view hides");
      assertThatThrownBy(() -> rows(member, "TABLE never_came"))
          .hasMessageContaining("a view hides");
      assertThat(number(member, "TABLE kept")).isEqualTo(6);
    }
  }
}
