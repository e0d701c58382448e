package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that follows a table sees each winner once, or gets an error. */
class FollowingJobsTest extends OnFollowedTable {
  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + SWAP,
        COPY + "COMMIT; " + SWAP,
        COPY
            + SWAP
            + "; COMMIT; ALTER TABLE t RENAME TO aside; COMMIT; ALTER TABLE aside RENAME TO t",
        COPY + "DROP TABLE t; COMMIT; ALTER TABLE next RENAME TO t",
        COPY + "ALTER TABLE t RENAME TO old; ALTER TABLE next RENAME TO t",
        "DROP TABLE t; COMMIT; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)"
      })
  void aPositionOfAnEarlierTableIsRefused(String replacement) throws SQLException {
    execute(admin, replacement);

    refused("22023", job, "SELECT id FROM t WHERE _seq >= " + position);
    refused("22023", job, "SELECT id FROM raw.t WHERE _seq >= " + position);
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= 0")).hasSize(2);
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= watermark()")).isEmpty();
    execute(job, "SET winnow.check_positions = off");
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= " + position)).hasSize(2);
  }

  @Test
  void aNameThatNeverMeantAnotherTableVoidsNoPosition() throws SQLException {
    execute(admin, COPY + "ALTER TABLE t RENAME TO u; COMMIT; INSERT INTO u VALUES (3)");
    assertThat(rows(job, "SELECT id FROM u WHERE _seq >= " + position)).containsExactly("3");
    assertThat(rows(job, "SELECT id FROM next WHERE _seq > " + position)).hasSize(1);
    execute(admin, "ALTER TABLE u RENAME TO t");
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= " + position)).containsExactly("3");
  }

  @Test
  void aBlockThatHasListedATableDoesNotReadItsReplacement() throws SQLException {
    execute(job, "BEGIN");
    assertThat(number(job, "SELECT named_since FROM sys.tables")).isZero();
    execute(admin, COPY + SWAP);

    assertThat(number(job, "SELECT watermark()")).isEqualTo(position);
    refused("40001", job, "SELECT id FROM t WHERE _seq >= " + position);
  }

  @Test
  void aStaleNumberBesideOneAtTheFloorIsRefused() throws SQLException {
    execute(
        admin,
        "CREATE TABLE marks (pos bigint PRIMARY KEY); " + COPY + "INSERT INTO marks VALUES (0)");

    execute(admin, "ALTER TABLE next EXPIRE BEFORE " + number(admin, "SELECT watermark()"));
    long floor = number(admin, "SELECT floor FROM sys.tables WHERE name = 'next'");
    execute(
        admin, "INSERT INTO marks VALUES (%d); INSERT INTO next VALUES (3), (4)".formatted(floor));
    execute(admin, SWAP);
    String follow = "SELECT id FROM t, marks WHERE t._seq >= pos";
    assertThat(rows(job, follow)).hasSize(4);

    execute(admin, "INSERT INTO marks VALUES (%d + 1)".formatted(floor));
    refused("22023", admin, follow);
  }

  @Test
  void aBlockListsTheFloorThatItReadsBy() throws SQLException {
    execute(job, "BEGIN; SELECT watermark()");
    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + position);

    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= (SELECT floor FROM sys.tables)"))
        .hasSize(2);
    execute(job, "COMMIT; BEGIN");
    assertThat(number(job, "SELECT floor FROM sys.tables")).isEqualTo(position);
  }

  @Test
  void aBlockFindsAPeriodClosedOnlyIfItSeesAllItsRows() throws SQLException {
    execute(admin, "ALTER TABLE t CLOSE id BEFORE 3");
    execute(job, "BEGIN; SELECT watermark()");
    execute(admin, "INSERT INTO t VALUES (3); COMMIT; ALTER TABLE t CLOSE id BEFORE 4");

    assertThat(rows(job, "SELECT closed_before FROM sys.tables")).containsExactly("3");
    execute(job, "COMMIT");
    assertThat(rows(job, "SELECT closed_before FROM sys.tables")).containsExactly("4");
  }

  @Test
  void anEndFromBeforeASwapIsRefusedWhateverStandsBesideIt() throws SQLException {
    String seen = swapAfterKeepingTheLastArrival();
    String upTo = "SELECT id FROM t WHERE _seq >= 0 AND ";

    refused("22023", job, upTo + "_seq < " + position);
    refused("22023", job, upTo + "arrival_time(_seq) <= " + seen);
    assertThat(rows(job, upTo + "_seq < watermark() + 1000")).hasSize(2);
    assertThat(rows(job, upTo + "arrival_time(_seq) <= now() + interval '1 minute'")).hasSize(2);
    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + (position + 1));
  }

  @Test
  void aStartAboveTheNextNumberIsRefused() throws SQLException {
    execute(admin, COPY + SWAP);
    long next = number(job, "SELECT watermark()");

    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= " + next)).isEmpty();
    assertThat(refused("22023", job, "SELECT id FROM t WHERE _seq > " + next))
        .contains("above the next number");
  }

  @Test
  void thePastGoesByTheTableThatHadTheNameThen() throws SQLException {
    String swap = COPY + "ALTER TABLE t RENAME TO %s; ALTER TABLE next RENAME TO t";
    execute(admin, swap.formatted("first"));
    long between = number(admin, "SELECT watermark()");
    execute(admin, "INSERT INTO t VALUES (3)");
    long mark = number(admin, "SELECT watermark()");
    execute(admin, swap.formatted("second"));

    execute(job, "SET winnow.as_of = " + mark);
    refused("22023", job, "SELECT id FROM t WHERE _seq >= " + position);
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= " + between)).containsExactly("3");
    execute(job, "SET winnow.as_of = " + position);
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= 1")).containsExactly("2");
  }
}
