package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** What the statements of one query string, pipeline or block share, and what they do not. */
@Timeout(120)
class QueryStringsTest {
  private static EmbeddedNode node;
  private Connection db;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    node = EmbeddedNode.start(folder);
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  @BeforeEach
  void connect() throws SQLException {
    db = Endpoints.parse(node.endpoints().url() + "?preferQueryMode=simple").connect(0);
    execute(db, "DROP TABLE IF EXISTS t; CREATE TABLE t (k bigint PRIMARY KEY)");
  }

  @AfterEach
  void disconnect() throws SQLException {
    db.close();
  }

  @Test
  void aSubqueryAmongValuesSeesTheRowsOfEarlierStatements() throws SQLException {
    execute(db, "SET winnow.atomic = off");
    execute(db, "INSERT INTO t VALUES (1); INSERT INTO t VALUES (7), ((SELECT max(k) + 1 FROM t))");

    assertThat(rows(db, "TABLE t ORDER BY k")).containsExactly("1", "2", "7");
  }

  @Test
  void soItDoesInAPreparedBatch() throws SQLException {
    try (Connection extended = node.connect(0);
        PreparedStatement insert =
            extended.prepareStatement("INSERT INTO t VALUES ((SELECT count(*) + ? FROM t))")) {
      execute(extended, "SET winnow.atomic = off");
      for (int row = 0; row < 3; row++) {
        insert.setLong(1, 10);
        insert.addBatch();
      }
      insert.executeBatch();

      assertThat(rows(extended, "TABLE t ORDER BY k")).containsExactly("10", "11", "12");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO missing TABLE t | does not exist",
        "SELECT count(*) FROM pg_tables; SELECT 1/0 | division by zero",
        "EXPLAIN TABLE t; SELECT 1/0 | division by zero",
        "INSERT INTO t SELECT k, k FROM t | more expressions",
        "INSERT INTO t VALUES ((SELECT 2)), (watermark() + 3); SELECT 1/0 | division by zero"
      })
  void aStatementThatReadsNoneOfTheEarlierRowsDoesNotCommitThem(String rest, String error)
      throws SQLException {
    assertThatThrownBy(() -> execute(db, "INSERT INTO t VALUES (1); " + rest))
        .hasMessageContaining(error);

    assertThat(rows(db, "TABLE t")).isEmpty();
  }

  @Test
  void norDoesAReadOfThePast() throws SQLException {
    execute(db, "SET winnow.as_of = " + number(db, "SELECT watermark()"));
    assertThatThrownBy(() -> execute(db, "INSERT INTO t VALUES (1); TABLE t; SELECT 1/0"))
        .hasMessageContaining("division by zero");

    execute(db, "RESET winnow.as_of");
    assertThat(rows(db, "TABLE t")).isEmpty();
  }

  @Test
  void norDoesAReadWithoutTheRight() throws SQLException {
    execute(db, "CREATE ROLE sender IN ROLE feed");
    try (Connection sender =
        DriverManager.getConnection(
            db.getMetaData().getURL().replaceFirst("\\?.*", "") + "?user=sender")) {
      assertThatThrownBy(() -> execute(sender, "INSERT INTO t VALUES (1); TABLE t"))
          .hasMessageContaining("permission denied");
    }

    execute(db, "SET winnow.fresh = on");
    assertThat(rows(db, "TABLE t")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE t",
        "SELECT watermark()",
        "COPY t TO STDOUT",
        "DECLARE c CURSOR WITH HOLD FOR TABLE t",
        "INSERT INTO t SELECT k + 1 FROM t",
        "INSERT INTO t VALUES ((SELECT max(k) + 1 FROM t))",
        "CREATE TABLE copied (PRIMARY KEY (k)) AS TABLE t"
      })
  void aFailedQueryStringLeavesNoRowThoughItReadsItsTable(String read) throws SQLException {
    assertThatThrownBy(() -> execute(db, "INSERT INTO t VALUES (1); " + read + "; SELECT 1/0"))
        .hasFieldOrPropertyWithValue("SQLState", "0A000")
        .hasMessageContaining("only the last statement");

    assertThat(rows(db, "TABLE t")).isEmpty();
  }

  @Test
  void aReadBehindACommitMayBeFollowed() throws SQLException {
    execute(db, "INSERT INTO t VALUES (1); COMMIT; INSERT INTO t SELECT k + 1 FROM t; SELECT 1");

    assertThat(rows(db, "TABLE t ORDER BY k")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET winnow.atomic = off; INSERT INTO t VALUES (1); TABLE t; SELECT 1/0",
        "INSERT INTO t VALUES (1); SELECT 1 / (k - 1) FROM t"
      })
  void anErrorSaysSoIfRowsStay(String string) throws SQLException {
    failsAndSaysThatItsRowStays(db, string);
  }

  @Test
  void soDoesTheErrorOfAPipeline() throws SQLException {
    try (Connection extended = node.connect(0)) {
      failsAndSaysThatItsRowStays(
          extended, "SET winnow.atomic = off; INSERT INTO t VALUES (1); TABLE t; SELECT 1/0");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE t; INSERT INTO t VALUES (NULL)",
        "SELECT watermark(); INSERT INTO t VALUES (NULL)",
        "INSERT INTO t SELECT nullif(k, 1) FROM t",
        "INSERT INTO t VALUES ((SELECT nullif(max(k), 1) FROM t))",
        "CREATE TABLE copied (k PRIMARY KEY) AS SELECT nullif(k, 1) FROM t"
      })
  void noStringOrPipelineKeepsOneWriteWithoutTheOther(String rest) throws SQLException {
    try (Connection extended = node.connect(0)) {
      for (Connection each : List.of(db, extended)) {
        Refusal.refused("0A000", each, "INSERT INTO t VALUES (1); " + rest);
        assertThat(rows(each, "TABLE t")).isEmpty();
      }
    }
  }

  @Test
  void aPipelinesLastStatementReadsItsRows() throws SQLException {
    try (Connection extended = node.connect(0);
        Statement statement = extended.createStatement()) {
      statement.execute("INSERT INTO t VALUES (1); TABLE t");
      assertThat(statement.getMoreResults()).isTrue();
      assertThat(rows(statement.getResultSet())).containsExactly("1");
    }
  }

  private static void failsAndSaysThatItsRowStays(Connection db, String sql) throws SQLException {
    assertThatThrownBy(() -> execute(db, sql))
        .hasFieldOrPropertyWithValue("SQLState", "22012")
        .hasMessageContaining("were already committed, and the rest failed: division by zero");

    assertThat(rows(db, "TABLE t")).containsExactly("1");
  }

  @Test
  void aLaterStatementOfABlockHasALaterTimestamp() throws SQLException {
    assertThat(rows(db, "SELECT statement_timestamp() = now()")).containsExactly("t");
    execute(db, "INSERT INTO t VALUES (1)");
    execute(db, "BEGIN");
    Pause.millis(20);

    assertThat(rows(db, "SELECT statement_timestamp() > now()")).containsExactly("t");
    String micros =
        "SELECT max(k * (extract(epoch FROM statement_timestamp()) * 1e6)::bigint) FROM t";
    long earlier = number(db, micros);
    Pause.millis(20);
    assertThat(number(db, micros)).isGreaterThan(earlier);
  }
}
