package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Positions in views and behind them. */
class FollowedViewsTest extends OnFollowedTable {
  @ParameterizedTest
  @ValueSource(strings = {"CREATE OR REPLACE VIEW v", "DROP VIEW v; CREATE VIEW v"})
  void aPositionIsRefusedIfItIsFromBeforeAViewGotAnotherQuery(String replacement)
      throws SQLException {
    execute(admin, "CREATE VIEW v AS SELECT id, _seq AS seq FROM t");
    assertThat(rows(job, "SELECT id FROM v WHERE seq >= 1")).containsExactly("2");

    execute(admin, COPY + replacement + " AS SELECT id, _seq AS seq FROM next");

    refused("22023", job, "SELECT id FROM v WHERE seq >= " + position);
    assertThat(rows(job, "SELECT id FROM v WHERE seq >= watermark()")).isEmpty();
  }

  @Test
  void soIsOneThatAReplacedViewLooksUpItself() throws SQLException {
    String view =
        "CREATE OR REPLACE VIEW v AS SELECT id FROM %s WHERE _seq >= (SELECT max(pos) FROM marks)";
    execute(admin, "CREATE TABLE marks (pos bigint PRIMARY KEY); INSERT INTO marks VALUES (1)");
    execute(admin, view.formatted("t"));
    assertThat(rows(admin, "TABLE v")).containsExactly("2");

    execute(admin, COPY + view.formatted("next"));
    refused("22023", admin, "TABLE v");
  }

  @Test
  void aViewThatShowsNoRowNumbersVoidsNoPosition() throws SQLException {
    execute(
        admin, "CREATE VIEW v AS SELECT id FROM t; CREATE VIEW a AS SELECT max(id) AS n FROM t");
    execute(admin, "CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE _seq >= 1");
    execute(admin, "CREATE OR REPLACE VIEW a AS SELECT min(id) AS n FROM t");

    assertThat(rows(admin, "TABLE v")).containsExactly("2");
    assertThat(rows(admin, "SELECT id + n FROM t, a WHERE t._seq >= 1")).containsExactly("3");
  }

  @Test
  void norDoesAViewVoidABoundOfItsOwn() throws SQLException {
    execute(admin, "CREATE VIEW v AS SELECT id, _seq AS seq FROM t");
    execute(admin, "CREATE OR REPLACE VIEW v AS SELECT id, _seq AS seq FROM t WHERE _seq >= 1");

    assertThat(rows(admin, "SELECT id FROM v")).containsExactly("2");
    assertThat(rows(admin, "SELECT id FROM v WHERE seq >= 0")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"_seq >= 1 OR id = 7", "_seq NOT BETWEEN 0 AND 0", "_seq >= 2 - 1", "_seq >= 0.5"})
  void norOneInAnotherForm(String bound) throws SQLException {
    String view = "CREATE OR REPLACE VIEW v AS SELECT count(*) FILTER (WHERE %s), max(_seq) FROM t";
    execute(admin, view.formatted("true"));
    execute(admin, view.formatted(bound));

    assertThat(rows(admin, "TABLE v")).containsExactly("1|1");
  }

  @Test
  void aPositionThatIsAnExpiredRowOfAnotherTableIsRefused() throws SQLException {
    execute(admin, "CREATE TABLE closes (day int PRIMARY KEY); INSERT INTO closes VALUES (1)");
    execute(admin, "INSERT INTO t VALUES (3)");
    execute(
        admin,
        "CREATE VIEW v AS SELECT id FROM t WHERE _seq >= (SELECT _seq FROM closes WHERE day = 1)");
    String join = " AS SELECT day, id FROM t, closes c WHERE t._seq > c._seq";
    execute(admin, "CREATE VIEW any_day" + join + "; CREATE VIEW joined" + join + " AND day = 1");
    execute(admin, "CREATE VIEW unclosed" + join + " AND day = 2");
    try (Connection member = memberWhoReads("v, any_day, joined, unclosed")) {
      assertThat(rows(member, "TABLE v")).containsExactly("3");
      execute(admin, "ALTER TABLE closes EXPIRE BEFORE " + number(admin, "SELECT watermark()"));

      refused("72000", job, "TABLE v");
      String closed = "(SELECT arrival_time(_seq) FROM closes WHERE day = 1)";
      refused("72000", job, "SELECT id FROM t WHERE arrival_time(_seq) >= " + closed);
      refused("72000", member, "TABLE v");
      refused("72000", member, "SELECT day, count(*) FROM joined WHERE id > 0 GROUP BY 1");
      refused("72000", member, "TABLE unclosed");
      refused("72000", member, "SELECT id FROM any_day WHERE day = 1");
      refused("72000", member, "SELECT id FROM any_day WHERE day = 2");
    }
  }

  @Test
  void aRefusalDoesNotDependOnRowsThatAViewHides() throws SQLException {
    String view =
        "CREATE OR REPLACE VIEW v AS SELECT id, _seq AS seq, (SELECT min(id) FROM t) AS total FROM t WHERE ";
    execute(admin, view + "true");
    execute(admin, view + "_seq >= 1");
    execute(admin, view.replace(" v ", " w ") + "true");
    execute(admin, view.replace(" v ", " w ") + "id < 0");
    try (Connection member = memberWhoReads("v, w")) {
      for (int id : new int[] {1, 7}) {
        String query =
            "SELECT id FROM v WHERE seq >= (SELECT count(*) FROM v WHERE id = " + id + ")";
        assertThat(rows(member, query)).containsExactly("2");
      }
      refused("22023", member, "SELECT id FROM w WHERE seq >= total::numeric(2, 1)");
      refused("22023", member, "SELECT id FROM w WHERE seq >= total::numeric(2, 2)");
    }
  }

  @Test
  void aGrantedViewOutlivesTheExpiryOfOtherMarkers() throws SQLException {
    execute(admin, "CREATE TABLE closes (day int PRIMARY KEY); INSERT INTO closes VALUES (1)");
    execute(admin, "ALTER TABLE closes EXPIRE BEFORE " + number(admin, "SELECT watermark()"));
    execute(admin, "INSERT INTO closes VALUES (2); COMMIT; INSERT INTO t VALUES (3)");
    execute(admin, "CREATE VIEW v AS SELECT id FROM t, closes c WHERE day = 2 AND t._seq > c._seq");
    try (Connection member = memberWhoReads("v")) {
      assertThat(rows(member, "TABLE v")).containsExactly("3");
    }
  }

  @Test
  void aReplacedViewMaySeekItsPositionByAConstantBound() throws SQLException {
    execute(admin, "CREATE TABLE marks (pos int PRIMARY KEY); INSERT INTO marks VALUES (1), (0)");
    execute(admin, "CREATE VIEW v AS SELECT id FROM t");
    long last = number(admin, "SELECT max(_seq) FROM marks");
    execute(
        admin,
        "CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE _seq >= (SELECT pos FROM marks WHERE _seq >= "
            + last
            + ")");

    assertThat(rows(admin, "TABLE v")).hasSize(2);
  }

  @Test
  void aCaseInAReplacedViewHidesNoStalePosition() throws SQLException {
    String view = "CREATE OR REPLACE VIEW v AS SELECT CASE WHEN %s THEN _seq END AS seq FROM t";
    execute(admin, view.formatted("true"));
    for (String condition : List.of("_seq >= 1", "id > 0")) {
      execute(admin, view.formatted(condition));
      refused("22023", job, "SELECT * FROM v WHERE seq >= 1");
      assertThat(rows(job, "SELECT max(seq) FROM v")).containsExactly("1");
    }
    String sought = " WHERE _seq >= (SELECT max(CASE WHEN _seq < 2 THEN _seq END) FROM t)";
    execute(admin, view.formatted("true") + sought);
    refused("22023", job, "TABLE v");
  }

  @Test
  void aReaderCannotTellWhetherAHiddenTotalWouldBeAVoidPosition() throws SQLException {
    execute(admin, COPY + SWAP);
    String view =
        "CREATE VIEW %s AS SELECT _seq AS seq, (SELECT min(id * %d) FROM t) AS total FROM t WHERE id < 0;";
    execute(admin, view.formatted("low", 1) + view.formatted("high", 1000));
    try (Connection member = memberWhoReads("low, high")) {
      for (String name : List.of("low", "high")) {
        refused("22023", member, "SELECT seq FROM " + name + " WHERE seq >= total");
        refused("22023", member, "SELECT count(*) FILTER (WHERE seq >= total) FROM " + name);
        assertThat(rows(member, "SELECT total FROM " + name + " WHERE seq >= 0")).isEmpty();
      }
    }
  }

  @Test
  void aViewsOwnBoundExcusesNoPositionFromOutsideIt() throws SQLException {
    String view = "CREATE OR REPLACE VIEW v AS SELECT id, _seq AS seq FROM %s WHERE _seq >= 1";
    execute(admin, view.formatted("t") + "; CREATE VIEW w AS SELECT * FROM v WHERE seq >= 1");
    execute(admin, COPY + view.formatted("next"));

    refused("22023", job, "SELECT id FROM v WHERE seq >= 1");
    refused("22023", job, "SELECT id FROM v WHERE seq >= " + position);
    refused("22023", job, "TABLE w");
    assertThat(rows(job, "TABLE v")).hasSize(2);
  }

  @Test
  void aRolesReportMayJoinItsStartFromAView() throws SQLException {
    execute(admin, COPY + SWAP);
    execute(admin, "CREATE TABLE days (PRIMARY KEY (day)) AS SELECT date '2020-01-01' AS day");
    execute(admin, "CREATE VIEW calendar AS TABLE days");
    String report = "SELECT id FROM t, calendar WHERE arrival_time(t._seq) > day";

    try (Connection member = memberWhoReads("t, calendar")) {
      assertThat(report("22023", member, report)).hasSize(2);
    }
  }

  @Test
  void aRolesReportMayJoinItsEndFromAView() throws SQLException {
    execute(admin, "CREATE TABLE orders (id int PRIMARY KEY, due timestamptz)");
    execute(
        admin, "INSERT INTO orders VALUES (1, '2020-01-01'), (2, '2200-01-01'), (3, '2200-01-01')");
    execute(admin, "CREATE VIEW mine AS TABLE orders");
    long floor = number(admin, "SELECT watermark()");
    execute(admin, "INSERT INTO t VALUES (3)");
    String report = "SELECT id FROM t JOIN mine USING (id) WHERE ";
    String inTime = report + "arrival_time(t._seq) <= due";
    String byAge = report + "now() - arrival_time(t._seq) > timestamptz '2100-01-01' - due";

    try (Connection member = memberWhoReads("t, mine")) {
      assertThat(rows(member, inTime)).containsExactlyInAnyOrder("2", "3");
      execute(admin, "ALTER TABLE t EXPIRE BEFORE " + floor);
      assertThat(rows(member, inTime)).containsExactly("3");
      assertThat(report("72000", member, byAge)).containsExactly("3");
      refused("72000", member, byAge.replace('>', '<'));
    }
  }

  @Test
  void notExistsTellsNothingOfMarksThatAViewHides() throws SQLException {
    execute(
        admin,
        "CREATE TABLE marks (part int PRIMARY KEY, pos bigint); INSERT INTO marks VALUES (1, 1)");
    execute(admin, COPY + SWAP);
    execute(
        admin,
        "CREATE VIEW v AS SELECT id FROM t WHERE id > 7 AND NOT EXISTS (SELECT FROM marks WHERE part = id AND t._seq < pos)");

    try (Connection member = memberWhoReads("v")) {
      assertThat(refused("22023", member, "SELECT id FROM v WHERE id = 1"))
          .isEqualTo(refused("22023", member, "SELECT id FROM v WHERE id = 2"));
    }
  }

  @Test
  void aRoleMayReadItsMarksThroughAView() throws SQLException {
    execute(admin, "CREATE TABLE marks (job int, pos bigint, PRIMARY KEY (job, pos))");
    execute(admin, "INSERT INTO marks VALUES (1, %d), (2, %<d)".formatted(position));
    execute(admin, "CREATE VIEW mine AS SELECT pos FROM marks WHERE job = 1; " + COPY + SWAP);
    String follow = "SELECT id FROM t WHERE NOT EXISTS (SELECT FROM mine WHERE t._seq < pos)";

    try (Connection member = memberWhoReads("t, mine")) {
      execute(admin, "INSERT INTO marks SELECT 2, watermark()");
      refused("22023", member, follow);
      refused("22023", member, "SELECT id FROM t WHERE _seq >= (SELECT max(pos) FROM mine)");

      execute(admin, "INSERT INTO marks SELECT 1, watermark()");
      execute(admin, "INSERT INTO t VALUES (3)");
      assertThat(rows(member, "SELECT id FROM t WHERE _seq >= (SELECT max(pos) FROM mine)"))
          .containsExactly("3");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT max(pos) FROM marks)",
        "(SELECT pos FROM marks WHERE job = 'a')",
        "coalesce((SELECT max(pos) FROM marks), 0)"
      })
  void aPositionThatOnlyTheViewMayReadIsCheckedButNotShown(String sought) throws SQLException {
    execute(admin, COPY + SWAP + "; CREATE TABLE marks (job text PRIMARY KEY, pos bigint)");
    execute(admin, "INSERT INTO marks SELECT 'a', watermark()");
    execute(admin, "CREATE TABLE stale (PRIMARY KEY (job)) AS SELECT 'a' AS job, 1 AS pos");
    execute(admin, "INSERT INTO t VALUES (3)");
    String query = " AS SELECT id FROM t WHERE _seq >= " + sought;
    execute(
        admin, "CREATE VIEW v" + query + "; CREATE VIEW behind" + query.replace("marks", "stale"));

    try (Connection member = memberWhoReads("v, behind")) {
      assertThat(rows(member, "TABLE v")).containsExactly("3");
      assertThatThrownBy(() -> rows(member, "TABLE behind"))
          .hasFieldOrPropertyWithValue("SQLState", "22023")
          .hasMessageNotContaining("1");
    }
  }

  @Test
  void aViewsPlainBoundVouchesOnlyForItsOwnConditions() throws SQLException {
    execute(admin, COPY + SWAP);
    execute(
        admin,
        "CREATE VIEW recent AS SELECT id, _seq AS seq FROM t WHERE arrival_time(_seq) > now() - interval '1 hour' AND _seq >= 0");

    assertThat(rows(job, "TABLE recent")).hasSize(2);
    refused("22023", job, "SELECT id FROM recent WHERE seq + 1 > " + position);
    assertThat(rows(job, "SELECT id FROM recent WHERE seq % 2 = 0 AND seq >= 0")).hasSize(1);
  }
}
