package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.door.session.Jdbc.firstColumn;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;

/** Where a transaction cannot behave as PostgreSQL's does, it says so. */
@Tag("alone")
class TransactionTest {
  private LoneNode node;
  private Connection db;

  @BeforeEach
  void start(@TempDir Path folder) throws SQLException {
    node = new LoneNode(folder, Map.of(), null);
    db = node.connect("preferQueryMode=simple");
    run(db, "CREATE TABLE t (k int PRIMARY KEY)", "CREATE TABLE stage (k int PRIMARY KEY)");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void aReadThatWouldMissTheTransactionsOwnRowsIsRefused() throws SQLException {
    run(db, "BEGIN", "INSERT INTO stage VALUES (1)");
    assertThat(refused("0A000", db, "INSERT INTO t TABLE stage")).contains("own rows");
    run(db, "COMMIT");
    assertThat(node.rows()).isEmpty();
  }

  @Test
  void otherTablesThePastAndRowsThatWereRolledBackDoNotStopARead() throws SQLException {
    run(db, "INSERT INTO t VALUES (7)", "BEGIN", "INSERT INTO stage TABLE t", "SAVEPOINT s");
    run(db, "INSERT INTO t TABLE t", "ROLLBACK TO s");
    assertThat(firstColumn(db, "TABLE t")).containsExactly("7");
    run(db, "SET LOCAL winnow.as_of = 1");
    assertThat(firstColumn(db, "TABLE stage")).isEmpty();
  }

  @Test
  void aCommitThatFailsLeavesTheTableThatItWouldHaveReplaced() throws SQLException {
    Table old = node.state().catalog().tables().get("t");
    node.writesAllowed = 0;
    run(db, "BEGIN", "DROP TABLE t", "CREATE TABLE t (k text PRIMARY KEY)");
    run(db, "INSERT INTO t VALUES ('a')");

    refused("57P03", db, "COMMIT");

    assertThat(node.state().catalog().published().tables()).containsEntry("t", old).hasSize(2);
  }

  @Test
  void soDoesOneThatFailsAfterALargeNewTableWasFilled() throws SQLException {
    Table old = node.state().catalog().tables().get("t");
    node.writesAllowed = 1;
    run(db, "BEGIN", "DROP TABLE t", "CREATE TABLE t (k text PRIMARY KEY)");
    for (int i = 0; i < 20; i++) {
      run(
          db,
          "INSERT INTO t VALUES ('"
              + "a".repeat(1000)
              + "')"
              + (", ('" + "b".repeat(1000) + "')").repeat(1000));
    }

    refused("57P03", db, "COMMIT");

    assertThat(node.rows()).hasSize(20_020);
    assertThat(node.state().catalog().published().tables()).containsEntry("t", old).hasSize(2);
    node.await(state -> state.catalog().staged().isEmpty(), 10_000).join();
  }

  @Test
  void rowsFollowAnEqualTableThatAnotherConnectionMadeFirst() throws SQLException {
    String create = "CREATE TABLE IF NOT EXISTS u (k int PRIMARY KEY)";
    run(db, "BEGIN", create, "INSERT INTO u VALUES (1)");
    try (Connection other = node.connect("")) {
      run(other, create);
    }
    run(db, "COMMIT");

    assertThat(node.writes.getFirst().table()).isSameAs(node.state().catalog().tables().get("u"));
  }

  @Test
  void rowsDoNotFollowAnEqualTableThatTheTransactionItselfHasRenamed() throws SQLException {
    long old = node.state().catalog().tables().get("t").id();
    run(db, "BEGIN", "ALTER TABLE t RENAME TO yesterday");
    run(
        db,
        "CREATE TABLE IF NOT EXISTS t (k int PRIMARY KEY)",
        "INSERT INTO t VALUES (1)",
        "COMMIT");

    Map<String, Table> tables = node.state().catalog().tables();
    assertThat(tables.get("yesterday").id()).isEqualTo(old);
    assertThat(node.writes.getFirst().table()).isEqualTo(tables.get("t"));
  }

  @Test
  void rowsAreNotStoredUnderAColumnThatAnotherConnectionAddedFirst() throws SQLException {
    run(db, "BEGIN", "ALTER TABLE t ADD COLUMN mine int", "INSERT INTO t VALUES (1, 2)");
    try (Connection other = node.connect("")) {
      run(other, "ALTER TABLE t ADD COLUMN theirs int");
    }

    refused("40001", db, "COMMIT");
    assertThat(node.rows()).isEmpty();
  }

  @Test
  void aReadOnlyBlockBecomesWritableOnlyAtItsStart() throws SQLException {
    for (String first : List.of("TABLE t", "SAVEPOINT s")) {
      for (String change :
          List.of(
              "SET transaction_read_only = off",
              "RESET transaction_read_only",
              "SET TRANSACTION READ WRITE",
              "BEGIN READ WRITE")) {
        run(db, "BEGIN READ ONLY", first);
        refused("25001", db, change);
        run(db, "ROLLBACK");
      }
    }
    run(db, "BEGIN READ ONLY", "SHOW TimeZone", "SET TRANSACTION READ WRITE");
    run(db, "INSERT INTO t VALUES (1)", "SET TRANSACTION READ WRITE", "COMMIT");
    assertThat(node.rows()).containsExactly("1");
  }

  @Test
  void aFreshReadWaitsForTheRowsOfOtherConnections() throws Exception {
    node.judge(false);
    try (Connection feed = node.connect("")) {
      run(feed, "INSERT INTO t VALUES (1)");
    }
    assertThat(firstColumn(db, "SELECT watermark()")).containsExactly("0");

    run(db, "SET winnow.fresh = on", "SET statement_timeout = 100");
    refused("57014", db, "SELECT watermark()");
    node.judge(true);
    assertThat(firstColumn(db, "SELECT watermark()")).containsExactly("1");
  }

  @Test
  void aReadInTheSameQueryStringDoesNotCommitADrop() {
    refused("42P01", db, "DROP TABLE stage; TABLE t; TABLE missing");
    assertThat(node.state().catalog().tables()).containsKey("stage");
  }

  @Test
  void aTableMadeFromOtherTablesDoesNotCommitWhatCameBeforeIt() {
    refused(
        "42P01",
        db,
        """
        CREATE TABLE source (k int PRIMARY KEY); INSERT INTO t VALUES (1); DROP TABLE stage;
        CREATE TABLE stage (PRIMARY KEY (k)) AS TABLE source; TABLE missing
        """);
    assertThat(node.state().catalog().published().tables()).containsOnlyKeys("t", "stage");
    assertThat(node.rows()).isEmpty();
  }

  @Test
  void aTableMadeFromTheRowsOfItsQueryStringHasThem() throws SQLException {
    run(db, "SET winnow.atomic = off");
    run(db, "INSERT INTO t VALUES (1); CREATE TABLE u (PRIMARY KEY (k)) AS TABLE t");
    assertThat(node.rows()).containsExactly("1", "1");
  }

  @Test
  void aReadOfOtherTablesDoesNotDivideAQueryString() {
    refused(
        "22P02",
        db,
        "INSERT INTO t VALUES (1); INSERT INTO t TABLE stage; INSERT INTO t VALUES ('x')");
    assertThat(node.rows()).isEmpty();
  }

  @Test
  void noErrorSaysThatNothingWasStoredOnceAReadHasCommittedRows() throws SQLException {
    run(db, "SET winnow.atomic = off");
    node.writesAllowed = 1;
    try (Statement statement = db.createStatement()) {
      String sql = "INSERT INTO t VALUES (1); TABLE t; INSERT INTO stage VALUES (2)";
      refused("40003", () -> statement.execute(sql));
      assertThat(statement.getWarnings().getMessage()).contains("already committed");
    }
    assertThat(node.rows()).containsExactly("1");
    refused("57P03", db, "INSERT INTO stage VALUES (2)");

    node.writesAllowed = 2;
    run(db, "SET statement_timeout = 500");
    refused("40003", db, "INSERT INTO t VALUES (3); SELECT forever()");
  }

  @Test
  void norDoesOneAfterAChangeToTheCluster() {
    node.writesAllowed = 0;
    refused("40003", db, "ALTER CLUSTER SET TOLERATE 0; INSERT INTO t VALUES (1)");
  }

  @Test
  void aProposalWithoutAnAnswerHasAnUnknownOutcome() throws SQLException {
    node.proposalsEnd =
        CompletableFuture.failedFuture(new WinnowException(SqlState.UNAVAILABLE, "no majority"));
    refused("40003", db, "ALTER CLUSTER SET TOLERATE 0");
    refused("40003", db, "CALL sys.restore_skip(1)");

    node.proposalsEnd = new CompletableFuture<>();
    run(db, "SET statement_timeout = 500");
    refused("40003", db, "ALTER CLUSTER SET TOLERATE 1");
  }

  @Test
  void rowsThatAReadCommittedAreReportedWhenTheRestFails() throws SQLException {
    run(db, "SET winnow.atomic = off");
    try (Statement statement = db.createStatement()) {
      assertThatThrownBy(
          () -> statement.execute("INSERT INTO t VALUES (1); TABLE t; TABLE missing"));
      assertThat(statement.getWarnings().getMessage()).contains("already committed");
    }
  }
}
