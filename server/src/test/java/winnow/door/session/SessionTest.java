package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.session.Jdbc.copy;
import static winnow.door.session.Jdbc.firstColumn;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.rows.ingest.LargeWrite;

@Tag("alone")
class SessionTest {
  private LoneNode node;
  private Connection db;

  @BeforeEach
  void start(@TempDir Path folder) throws SQLException {
    node = new LoneNode(folder, Map.of("client.memory", "2000000"), null);
    db = node.connect("preferQueryMode=extendedForPrepared");
    run(db, "CREATE TABLE t (k int PRIMARY KEY, s text)");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void anInsertReadsContinuedStringsAndSurrogatePairs() throws SQLException {
    run(db, "INSERT INTO t VALUES (1, 'a''' -- '\n 'b'), (2, E'\\ud83d\\ude00'\n'\\x41')");
    try (Statement statement = db.createStatement();
        ResultSet rows = statement.executeQuery("TABLE t")) {
      for (String expected : List.of("a'b", "😀A")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getString("s")).isEqualTo(expected);
      }
    }
  }

  @Test
  void aToleranceThatTheClusterIsTooSmallForCarriesAWarning() throws SQLException {
    try (Statement statement = db.createStatement()) {
      statement.execute("ALTER CLUSTER SET TOLERATE 2");
      assertThat(statement.getWarnings().getMessage()).contains("0, not 2", "5 nodes");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"prepareThreshold=-1", "binaryTransfer=false", "preferQueryMode=simple"})
  void everyTypeSurvivesTheRoundTrip(String options) throws SQLException {
    run(
        db,
        "CREATE TABLE a (b boolean, i2 smallint, i4 int, i8 bigint, n numeric(18,2), w"
            + " numeric(38,4), f4 real, f8 double precision, s text, v varchar(5), c char(3), u"
            + " uuid, d date, ts timestamp, tz timestamp with time zone, y bytea, PRIMARY KEY (u,"
            + " i4))");
    List<Object> values =
        List.of(
            true,
            -2,
            3,
            Long.MIN_VALUE,
            new BigDecimal("-12.35"),
            new BigDecimal("1234567890123456789012345678901234.5678"),
            1.5f,
            0.1,
            "it's \\ żółć",
            "five5",
            "c  ",
            new UUID(1, -1),
            LocalDate.of(2024, 2, 29),
            LocalDateTime.parse("1999-12-31T23:59:59.000001"),
            OffsetDateTime.parse("2024-06-01T10:00Z"),
            new byte[] {0, -1});
    try (Connection other = node.connect(options);
        PreparedStatement insert =
            other.prepareStatement("INSERT INTO a VALUES (?" + ",?".repeat(15) + ")");
        PreparedStatement select = other.prepareStatement("TABLE a")) {
      for (int i = 0; i < values.size(); i++) {
        insert.setObject(i + 1, values.get(i));
      }
      assertThat(insert.executeUpdate()).isOne();
      try (ResultSet row = select.executeQuery()) {
        assertThat(row.next()).isTrue();
        for (int i = 0; i < values.size(); i++) {
          assertThat((Object) row.getObject(i + 1, values.get(i).getClass()))
              .isEqualTo(values.get(i));
        }
      }
    }
  }

  @Test
  void constantsAreAssignedAsPostgresqlAssignsThem() throws SQLException {
    run(db, "CREATE TABLE w (k int PRIMARY KEY, n int, s text)");
    run(
        db,
        "INSERT INTO public.w (s, n, k) VALUES (1.50, 2.5, 1), (true, -2.5, 2.0), (E'a\\n\\u00e9', '7', '3'),"
            + " ($x$'$$x$, '8.5'::float8, 4), (DEFAULT, 1e1, 5), (DATE 'Jan 5 2024', /* ; */ 11, 6)"
            + " ON CONFLICT (k) DO NOTHING");
    assertThat(node.rows())
        .containsExactly(
            "1|3|1.50", "2|-3|true", "3|7|a\né", "4|8|'$", "5|10|NULL", "6|11|2024-01-05");
    refused("22000", db, "INSERT INTO t VALUES (2.5)");
    refused("42804", db, "INSERT INTO t VALUES (true)");
    refused("22003", db, "INSERT INTO t VALUES (2147483648)");
  }

  @Test
  void stringsAndCommentsNeverEndAStatement() throws SQLException {
    run(db, "CREATE TABLE w (k int PRIMARY KEY, a text, b text, c text)");
    run(
        db,
        "INSERT INTO w VALUES (1, 'a'',);', E'\\',);', $$',);$$), (2, -1, -- ',);\n 'e', /* ,' */ 'x');"
            + " INSERT INTO w VALUES (3, date'2024-01-05', ',', '')");
    assertThat(node.rows()).containsExactly("1|a',);|',);|',);", "2|-1|e|x", "3|2024-01-05|,|");
  }

  @Test
  void aBadRowStoresNothingOfItsStatement() {
    assertThat(refused("22P02", db, "INSERT INTO t VALUES (1, 'a'), ('x', 'b')"))
        .contains("row 2, column k: \"x\"");
    assertThat(
            refused("23502", db, "INSERT INTO t VALUES (1, 'a'); INSERT INTO t (s) VALUES ('b')"))
        .contains("row 1, column k");
    assertThat(refused("22P02", () -> copy(db, "t", csv(0, 100_000, 200) + "x,y\n")))
        .contains("line 100001, column k: \"x\"");
    assertThat(node.writes).isEmpty();
    assertThat(node.sessions.memory().usedBytes()).isZero();
  }

  @Test
  void aPreparedBatchIsOneWrite() throws SQLException {
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (?, ?)")) {
      for (long k = 0; k < 100; k++) {
        insert.setLong(1, k);
        insert.setString(2, "s" + k);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(100).containsOnly(1);
    }
    assertThat(node.writes).hasSize(1);
    assertThat(node.rows()).hasSize(100).endsWith("99|s99");
  }

  @Test
  void aStatementUnderTheAtomicSizeIsOneWriteEvenWhenSpooled() throws Exception {
    assertThat(copy(db, "t", csv(0, 75_000, 200))).isEqualTo(75_000);
    assertThat(node.writes).hasSize(1);
    assertThat(node.writes.getFirst().rows().sizeBytes()).isGreaterThan(15_000_000);
  }

  @Test
  void aLargeCopyIsWrittenInOrderedPieces() throws Exception {
    String csv = csv(0, 120_000, 200);
    copy(db, "t", csv);
    assertThat(node.writes).hasSizeGreaterThan(5);
    assertThat(String.join("\n", node.rows()).replace('|', ',') + "\n").isEqualTo(csv);
    assertThat(node.sessions.memory().usedBytes()).isZero();
  }

  @Test
  void aLargeTransactionWithFewKeysIsNotCut() throws Exception {
    List<LargeWrite.Piece> pieces = new CopyOnWriteArrayList<>();
    node.beforeLargeWrite = write -> pieces.addAll(write.pieces());
    db.setAutoCommit(false);
    for (int i = 0; i < 15; i++) {
      copy(db, "t", csv(i * 7000, 7000, 200));
    }
    assertThat(node.writes).isEmpty();
    db.commit();
    assertThat(pieces).singleElement().matches(piece -> !piece.divisible());
    assertThat(node.rows()).hasSize(15 * 7000);
  }

  @Test
  void aRefusalSaysWhetherRowsMayHaveBeenStored() {
    node.writesAllowed = 0;
    refused("57P03", db, "INSERT INTO t VALUES (1)");
    refused("57P03", () -> copy(db, "t", csv(0, 120_000, 200)));
    assertThat(node.writes).isEmpty();
    node.writesAllowed = 1;
    node.answers =
        CompletableFuture.failedFuture(new WinnowException(SqlState.OUTCOME_UNKNOWN, "no answer"));
    refused("40003", () -> copy(db, "t", csv(0, 120_000, 200)));
  }

  @Test
  void rollbackUndoesRowsTablesAndSettings() throws SQLException {
    run(db, "BEGIN", "INSERT INTO t VALUES (1)", "DROP TABLE t", "SET TIME ZONE 'Asia/Tokyo'");
    run(db, "CREATE TABLE u (k int PRIMARY KEY)", "INSERT INTO u VALUES (1)", "ROLLBACK");
    assertThat(node.writes).isEmpty();
    assertThat(node.state().catalog().published().tables()).containsOnlyKeys("t");
    assertThat(firstColumn(db, "SHOW timezone")).doesNotContain("Asia/Tokyo");
  }

  @Test
  void aTransactionCanReplaceAndWidenATableThatItFills() throws SQLException {
    run(
        db,
        "BEGIN",
        "INSERT INTO t VALUES (0)",
        "DROP TABLE t",
        "CREATE TABLE t (k text PRIMARY KEY)");
    run(
        db,
        "INSERT INTO t VALUES ('a')",
        "ALTER TABLE t ADD n int",
        "INSERT INTO t VALUES ('b', 2)");
    run(db, "COMMIT");
    assertThat(node.rows()).containsExactly("a|NULL", "b|2");
    assertThat(node.writes.getFirst().table()).isEqualTo(node.state().catalog().tables().get("t"));
  }

  @Test
  void aTableIsDroppedOnlyOnceItsCopyIsStored() throws SQLException {
    run(db, "INSERT INTO t VALUES (1)", "BEGIN", "CREATE TABLE u (k bigint PRIMARY KEY, s text)");
    run(db, "INSERT INTO u TABLE t", "DROP TABLE t");
    node.writesAllowed = 1;
    refused("57P03", db, "COMMIT");
    assertThat(firstColumn(db, "TABLE t")).containsExactly("1");
  }

  @Test
  void aFailedTransactionTakesNothingUntilItIsRolledBack() throws SQLException {
    run(db, "BEGIN", "INSERT INTO t VALUES (1)", "SAVEPOINT s", "INSERT INTO t VALUES (2)");
    refused("22P02", db, "INSERT INTO t VALUES (3), ('x')");
    refused("25P02", db, "INSERT INTO t VALUES (4)");
    run(db, "ROLLBACK TO s", "INSERT INTO t VALUES (5)", "COMMIT");
    assertThat(node.rows()).containsExactly("1|NULL", "5|NULL");
  }

  @Test
  void aTransactionReadsAtOneWatermark() throws SQLException {
    // This node stamps no rows, and those before the first stamp would count as from before 0.4.0.
    node.sessions.stamps().settle(System.currentTimeMillis());
    try (Connection reader = node.connect("")) {
      reader.setAutoCommit(false);
      assertThat(firstColumn(reader, "SELECT watermark()")).containsExactly("0");
      run(db, "INSERT INTO t VALUES (1), (2)");
      assertThat(firstColumn(reader, "SELECT watermark()")).containsExactly("0");
      reader.commit();
      assertThat(firstColumn(reader, "SELECT watermark()")).containsExactly("2");
    }
    run(db, "SET winnow.as_of = 1");
    assertThat(firstColumn(db, "SELECT watermark()")).containsExactly("1");
    run(db, "SET winnow.as_of = 3");
    refused("22023", db, "SELECT watermark()");
    run(db, "RESET winnow.as_of");
    assertThat(firstColumn(db, "SELECT watermark()")).containsExactly("2");
  }

  @Test
  void behindAStalledWatermarkTheWriterWaitsAndOthersGetANotice() throws Exception {
    node.judge(false);
    run(db, "INSERT INTO t VALUES (1)");
    while (node.sessions.lag().millis() <= 5000) {
      Thread.sleep(50);
    }
    FutureTask<List<String>> own = new FutureTask<>(() -> firstColumn(db, "SELECT watermark()"));
    Thread.startVirtualThread(own);
    try (Connection other = node.connect("");
        Statement read = other.createStatement()) {
      read.execute("SELECT watermark()");
      assertThat(read.getWarnings().getMessage()).contains("behind acknowledged rows");
    }
    assertThat(own.isDone()).isFalse();
    node.judge(true);
    assertThat(own.get()).containsExactly("1");
  }

  @Test
  void cursorsAndFetchSizesGiveEachRowOnce() throws Exception {
    copy(db, "t", csv(0, 10, 1));
    run(db, "DECLARE c CURSOR WITH HOLD FOR TABLE t", "MOVE 2 IN c");
    assertThat(firstColumn(db, "FETCH 3 FROM c")).containsExactly("2", "3", "4");
    assertThat(firstColumn(db, "FETCH ALL c")).hasSize(5);
    assertThat(firstColumn(db, "FETCH c")).isEmpty();
    try (Connection reader = node.connect("defaultRowFetchSize=5")) {
      reader.setAutoCommit(false);
      assertThat(firstColumn(reader, "TABLE t")).hasSize(10).doesNotHaveDuplicates();
    }
  }

  @Test
  void aQueryStopsAtItsTimeoutOrWhenCanceled() throws SQLException {
    try (Statement statement = db.createStatement()) {
      statement.setQueryTimeout(1);
      assertThat(refused("57014", () -> statement.execute("SELECT forever()")))
          .contains("user request");
    }
    run(db, "SET statement_timeout = '50ms'");
    assertThat(refused("57014", db, "SELECT forever()")).contains("statement timeout");
    run(db, "RESET ALL", "INSERT INTO t VALUES (1)");
    assertThat(node.rows()).hasSize(1);
  }

  @Test
  void aCursorWhoseFetchFailedGivesNoMoreRows() throws SQLException {
    run(db, "DECLARE broken CURSOR WITH HOLD FOR SELECT forever()");
    run(db, "DECLARE sound CURSOR WITH HOLD FOR SELECT watermark()", "SET statement_timeout = 200");
    refused("57014", db, "FETCH broken");
    run(db, "RESET ALL");
    refused("34000", db, "FETCH broken");
    assertThat(firstColumn(db, "FETCH sound")).hasSize(1);
  }

  @Test
  void whatIsNotSupportedIsRefusedByName() {
    assertThat(refused("0A000", db, "UPDATE t SET s = ''")).contains("UPDATE", "new row");
    assertThat(
            refused("0A000", db, "INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET s = ''"))
        .contains("new row");
    assertThat(refused("0A000", db, "CREATE TABLE u (k int PRIMARY KEY, n int DEFAULT abs(0))"))
        .contains("DEFAULT");
    assertThat(refused("0A000", db, "CREATE TABLE u (k jsonb PRIMARY KEY)")).contains("jsonb");
    refused("0A000", db, "COPY t FROM 'trades.csv'");
    refused("42P16", db, "CREATE TABLE u (k int)");
    refused("42P16", db, "CREATE TABLE u (k real PRIMARY KEY)");
    refused("22023", db, "SET search_path = raw");
    refused("42704", db, "SET winnow.asof = 1");
    refused("25006", db, "BEGIN READ ONLY; INSERT INTO t VALUES (1)");
  }

  private static String csv(int firstKey, int rows, int width) {
    String text = "," + "s".repeat(width) + "\n";
    return IntStream.range(firstKey, firstKey + rows)
        .mapToObj(k -> k + text)
        .collect(Collectors.joining());
  }
}
