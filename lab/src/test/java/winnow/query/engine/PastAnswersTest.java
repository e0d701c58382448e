package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** What happens to a table later changes no answer at an earlier watermark. */
class PastAnswersTest {
  private EmbeddedNode node;
  private Connection sql;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    node = EmbeddedNode.start(dir, "extent.rows=50", "expiry.graceMillis=100");
    sql = node.connect(0);
    execute(
        sql,
        """
        CREATE TABLE deals (id int, version int, cancelled bool, day date, lots int, note text, PRIMARY KEY (id, version))
        WITH (version_column = version, cancel_column = cancelled)""");
    execute(
        sql, "INSERT INTO deals SELECT n, 1, false, '2024-02-01', 1 FROM generate_series(1, 50) n");
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"WHERE lots > 0", "GROUP BY day ORDER BY 1 DESC LIMIT 1"})
  void aCachedResultHasATradeUntilItIsCancelled(String rest) throws SQLException {
    String report = "SELECT sum(lots) FROM latest.deals " + rest;
    assertThat(rows(sql, report)).containsExactly("50");
    execute(sql, "INSERT INTO deals VALUES (51, 1, false, '2024-02-01', 7)");
    long booked = number(sql, "SELECT watermark()");
    execute(sql, "INSERT INTO deals VALUES (51, 2, true)");
    assertThat(rows(sql, report)).containsExactly("50");

    execute(sql, "SET winnow.as_of = " + booked);
    assertThat(rows(sql, report)).containsExactly("57");
    execute(sql, "RESET winnow.as_of");
    assertThat(rows(sql, report)).containsExactly("50");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD COLUMN desk text", "RENAME note TO remark"})
  void wholeRowsAreCountedAfterAChangeOfColumns(String change) throws SQLException {
    long before = number(sql, "SELECT watermark()");
    execute(sql, "ALTER TABLE deals " + change);

    execute(sql, "SET winnow.as_of = " + before);
    assertThat(rows(sql, "SELECT count(d.*), count(DISTINCT d.*) FROM deals d"))
        .containsExactly("50|50");
  }

  @Test
  @Timeout(120)
  void aViewGivesWayToItsTableAtAWatermarkWhoseOlderRowsAreFreed() throws SQLException {
    long february = number(sql, "SELECT watermark()");
    execute(sql, "CREATE MATERIALIZED VIEW daily AS SELECT day, sum(lots) FROM deals GROUP BY day");
    execute(sql, "INSERT INTO deals VALUES (51, 1, false, '2024-09-01', 7)");
    long september = number(sql, "SELECT watermark()");
    execute(sql, "ALTER TABLE deals EXPIRE BEFORE " + february);
    execute(sql, "SET winnow.as_of = " + september);
    while (catchThrowable(() -> rows(sql, "TABLE deals")) == null) {
      Pause.millis(50);
    }
    assertThatThrownBy(() -> rows(sql, "TABLE deals")).hasMessageContaining("have expired");

    assertThat(rows(sql, "SELECT sum FROM daily WHERE day = '2024-09-01'")).containsExactly("7");
    assertThat(rows(sql, "SELECT sum(lots) FROM deals WHERE day > '2024-08-01' GROUP BY day"))
        .containsExactly("7");
  }
}
