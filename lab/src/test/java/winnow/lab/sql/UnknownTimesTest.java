package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** Of four rows, the second arrived while the clock was far back, and has no time. */
@Timeout(120)
class UnknownTimesTest {
  private static final String HOUR = "now() - interval '1 hour'";

  private static volatile long aheadMillis;
  private static EmbeddedNode node;
  private static Connection db;
  private static int probes;

  @BeforeAll
  @Timeout(120)
  static void fill(@TempDir Path dir) throws Exception {
    node = EmbeddedNode.startWithClock(dir, () -> System.currentTimeMillis() + aheadMillis);
    db = node.connect(0);
    execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
    execute(db, "CREATE VIEW v AS SELECT id, arrival_time(_seq) AS at FROM t");
    execute(db, "CREATE TABLE probes (id int PRIMARY KEY)");
    awaitArrivalTimes("IS NOT NULL");
    execute(db, "INSERT INTO t VALUES (1)");
    // No stamp holds a time before 1970.
    aheadMillis = -2 * System.currentTimeMillis();
    awaitArrivalTimes("IS NULL");
    execute(db, "INSERT INTO t VALUES (2)");
    aheadMillis = 0;
    awaitArrivalTimes("IS NOT NULL");
    execute(db, "INSERT INTO t VALUES (3), (4)");
    assertThat(rows(db, "SELECT id FROM v WHERE at IS NULL")).containsExactly("2");
  }

  /** The stamps follow the clock only after a while, so rows of another table try them. */
  private static void awaitArrivalTimes(String condition) throws SQLException {
    String probe = "SELECT id FROM probes WHERE id = %d AND arrival_time(_seq) " + condition;
    do {
      Pause.millis(100);
      execute(db, "INSERT INTO probes VALUES (" + ++probes + ")");
    } while (rows(db, probe.formatted(probes)).isEmpty());
  }

  private static String filledIn(String query) throws SQLException {
    return query
        .replace("HOUR", HOUR)
        .replace("SECOND", "" + number(db, "SELECT _seq FROM t WHERE id = 2"))
        .replace("THIRD", "" + number(db, "SELECT _seq FROM t WHERE id = 3"));
  }

  @AfterAll
  static void stop() throws SQLException {
    db.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM t WHERE arrival_time(_seq) > HOUR",
        "SELECT id FROM t WHERE id = 2 AND arrival_time(_seq) < now()",
        "SELECT id FROM v WHERE at::date = current_date",
        "SELECT id FROM v WHERE (at > HOUR) IS TRUE",
        "SELECT id FROM v WHERE greatest(at, HOUR) > HOUR",
        "SELECT id FROM (SELECT * FROM v ORDER BY id LIMIT 9) s WHERE at > HOUR",
        "SELECT id FROM (TABLE v UNION ALL SELECT 0, now() LIMIT 9) s WHERE at > HOUR",
        "SELECT id FROM (SELECT *, rank() OVER (ORDER BY id) r FROM v) s WHERE at > HOUR OR r = 0",
        "WITH s AS MATERIALIZED (TABLE v) SELECT a.id FROM s a, s b WHERE b.at > HOUR",
        "SELECT count(*) FROM v a JOIN v b USING (at)",
        "SELECT count(*) FROM v a LEFT JOIN v b ON a.id = b.id AND a.at <= b.at",
        "SELECT id FROM t WHERE arrival_time(_seq) IN (SELECT at FROM v)",
        "SELECT id FROM t WHERE now() NOT IN (SELECT at FROM v)",
        "SELECT id FROM t WHERE now() > (SELECT at FROM v WHERE id = 2)",
        "SELECT id FROM t WHERE NOT EXISTS (SELECT FROM v WHERE v.id = t.id AND at > HOUR)",
        "SELECT id FROM t WHERE now() > arrival_time(SECOND)",
        "SELECT id FROM t WHERE id = 1 AND arrival_time(_seq) < arrival_time(watermark())",
        "SELECT CASE WHEN at > HOUR THEN 1 ELSE 0 END FROM v",
        "SELECT count(*) FILTER (WHERE at > HOUR) FROM v",
        "SELECT count(at > HOUR OR NULL) FROM v",
        "SELECT count(*) FILTER (WHERE at > HOUR) OVER () FROM v",
        "SELECT count(*) OVER (ORDER BY at) FROM v",
        "SELECT max(at) FROM v",
        "SELECT count(DISTINCT at) FROM v",
        "SELECT at::date, count(*) FROM v GROUP BY 1",
        "SELECT id FROM v ORDER BY at LIMIT 2",
        "SELECT at FROM v EXCEPT SELECT now()",
        "INSERT INTO t SELECT id FROM v WHERE at > HOUR"
      })
  void anUnknownTimeThatWouldDecideIsAnError(String query) {
    assertThatThrownBy(() -> execute(db, filledIn(query)))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22023"))
        .hasMessageContaining("no arrival time is known")
        .hasMessageContaining("coalesce(arrival_time(_seq), now())");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | SELECT count(*) FROM t WHERE coalesce(arrival_time(_seq), now()) > HOUR
          4 | SELECT count(*) FROM v WHERE coalesce(at, now()) > HOUR
          4 | SELECT count(*) FROM v WHERE at IS NULL OR at > HOUR
          3 | SELECT count(*) FROM v WHERE at IS NOT NULL AND at > HOUR
          2 | SELECT count(*) FROM t WHERE _seq >= THIRD AND arrival_time(_seq) > HOUR
          2 | SELECT count(*) FROM t WHERE arrival_time(_seq) > HOUR AND _seq >= THIRD
          1 | SELECT count(*) FROM v WHERE id = 3 AND at > HOUR
          3 | SELECT count(at) FROM v
          0 | SELECT count(*) FROM t WHERE arrival_time(NULL) > HOUR
          """)
  void aQueryThatSaysWhatItCountsAsOrNeverMeetsItIsAnswered(long expected, String query)
      throws SQLException {
    assertThat(number(db, filledIn(query))).isEqualTo(expected);
  }

  @Test
  void aTimeThatIsOnlyShownIsNull() throws SQLException {
    assertThat(rows(db, "SELECT id, now() - at FROM v JOIN t USING (id) ORDER BY at DESC, id"))
        .hasSize(4)
        .first()
        .asString()
        .matches("2\\W*(null|NULL)?");
  }
}
