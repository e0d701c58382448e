package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.door.session.Jdbc.copy;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.LongColumn;
import winnow.door.session.role.Login;
import winnow.door.session.syntax.Script;
import winnow.query.sql.syntax.Sql;
import winnow.rows.ingest.LargeWrite;
import winnow.rows.ingest.RowWrite;

/** Transactions of over 16 MiB. Their rows have the keys 0, 1, 2 in the order sent. */
class LargeTransactionTest {
  private static final String KILOBYTE = "x".repeat(1000);

  /** So many rows have more keys than can show at once, since the kilobyte is part of the key. */
  private static final int TOO_MANY = 70_000;

  private final List<LargeWrite> writes = new CopyOnWriteArrayList<>();
  private LoneNode node;
  private Connection db;
  private long nextKey;

  @BeforeEach
  void start(@TempDir Path folder) throws SQLException {
    node = new LoneNode(folder, Map.of(), null);
    node.beforeLargeWrite = writes::add;
    db = node.connect("preferQueryMode=simple");
    run(db, "CREATE TABLE narrow (k bigint PRIMARY KEY, v text)");
    run(db, "CREATE TABLE a (k bigint, v text, PRIMARY KEY (k, v))");
    run(db, "CREATE TABLE b (k bigint, v text, PRIMARY KEY (k, v))");
    run(db, "CREATE TABLE c (k bigint, v text, PRIMARY KEY (k, v))");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void aBlockWithFewKeysIsOnePieceWithItsChanges() throws Exception {
    run(db, "BEGIN", "CREATE ROLE r");
    copyRows("narrow", 20_000);
    insertRows("b", 1);
    run(db, "COMMIT");

    assertThat(writes).hasSize(1);
    assertThat(writes.getFirst().changes()).isNotNull();
    assertThat(writes.getFirst().pieces()).singleElement().matches(piece -> !piece.divisible());
    assertThat(node.rows()).hasSize(20_001);
  }

  @Test
  void oneStatementWithManyKeysMayShowInOrderEvenInABlock() throws Exception {
    run(db, "BEGIN");
    copyRows("a", TOO_MANY);
    run(db, "COMMIT");

    assertThat(writes).hasSize(1);
    assertThat(writes.getFirst().pieces().getLast().divisible()).isTrue();
    assertThat(storedKeys()).isEqualTo(LongStream.range(0, TOO_MANY).toArray());
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO b VALUES (1, '')", "ALTER TABLE a ADD note text"})
  void behindAnotherStatementItIsRefused(String other) throws Exception {
    run(db, "BEGIN", other);
    copyRows("a (k, v)", TOO_MANY);

    refused("54000", db, "COMMIT");
    assertThat(node.rows()).isEmpty();
    assertThat(node.state().catalog().tables().get("a").fields()).hasSize(2);
  }

  @Test
  void aStatementBehindItIsRefusedBeforeItsRowsAreSent() throws Exception {
    run(db, "BEGIN");
    copyRows("a", TOO_MANY);

    refused("54000", () -> insertRows("b", 1));
  }

  @Test
  void rowsThatWereRolledBackDoNotCount() throws Exception {
    run(db, "BEGIN", "SAVEPOINT s");
    copyRows("a", TOO_MANY);
    run(db, "ROLLBACK TO s", insert("b", 1), "COMMIT");

    assertThat(node.rows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aFaultDuringTheCommitLeavesAllRowsOrNone(int writesAllowed) throws Exception {
    node.writesAllowed = writesAllowed;

    if (writesAllowed == 0) {
      refused("57P03", () -> copyRows("a", 20_000));
    } else {
      copyRows("a", 20_000);
    }

    assertThat(node.rows()).hasSize(writesAllowed * 20_000);
  }

  @Test
  void aRightThatIsRevokedDuringTheCommitLeavesNoRows() throws SQLException {
    run(
        db,
        "CREATE ROLE loader LOGIN",
        "GRANT INSERT ON narrow TO loader",
        "GRANT INSERT ON b TO loader");
    node.beforeLargeWrite =
        _ ->
            assertThatCode(() -> run(db, "REVOKE INSERT ON b FROM loader"))
                .doesNotThrowAnyException();

    try (Session session = node.sessions.open(new Login("loader", null), Map.of(), _ -> {})) {
      fill(session, "narrow");
      step(session, insert("b", 1));
      assertThatThrownBy(() -> session.run(session::sync))
          .hasMessageContaining("permission denied");
    }

    assertThat(node.rows()).isEmpty();
  }

  @Test
  void aCommitSucceedsIfItsCancellationComesTooLate() {
    try (Session session = cancelledAtEachWrite()) {
      fill(session, "a");
      session.run(session::sync);
    }

    assertThat(node.rows()).hasSize(20_000);
  }

  @Test
  void aCancellationInTimeStoresNothing() {
    node.awaitsRecall = true;
    try (Session session = cancelledAtEachWrite()) {
      fill(session, "a");

      assertThatThrownBy(() -> session.run(session::sync))
          .hasMessage("canceling statement due to user request");
    }
    assertThat(node.rows()).isEmpty();
  }

  @Test
  void theReadForWhichPiecesAreStoredIsStillCanceled() {
    try (Session session = cancelledAtEachWrite()) {
      fill(session, "a");

      assertThatThrownBy(() -> step(session, "SELECT forever()"))
          .hasMessageContaining("already committed")
          .hasMessageContaining("canceling statement due to user request");
    }
    assertThat(node.rows()).hasSize(20_000);
  }

  @Test
  void piecesThatAreOutOfSightCanBeCanceled() {
    try (Session session = cancelledAtEachWrite()) {
      step(session, "CREATE TABLE d (k bigint PRIMARY KEY, v text)");
      fill(session, "d");

      assertThatThrownBy(() -> session.run(session::sync))
          .hasMessage("canceling statement due to user request");
    }
    assertThat(node.state().catalog().tables()).doesNotContainKey("d");
  }

  @Test
  void rowsAreNumberedInTheOrderOfTheirStatementsOverAllTables() throws Exception {
    run(db, "SET winnow.atomic = off", "BEGIN");
    insertRows("b", 1);
    copyRows("a", TOO_MANY);
    insertRows("b", 1);
    insertRows("a", 2);
    insertRows("c", 1);
    insertRows("a", 300);
    insertRows("b", 1);
    run(db, "COMMIT");

    assertThat(storedKeys()).isEqualTo(LongStream.range(0, nextKey).toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyPieceEndsAfterTheFirstStatementsHoweverTheyAlternate(int seed) throws Exception {
    Random random = new Random(seed);
    Set<Long> statementEnds = new HashSet<>();
    run(db, "SET winnow.atomic = off", "BEGIN");
    while (nextKey < TOO_MANY) {
      String table = List.of("a", "b", "c").get(random.nextInt(3));
      switch (random.nextInt(200)) {
        case 0 -> copyRows(table, 1 + random.nextInt(600));
        case 1 -> insertRows(table, 1 + random.nextInt(600));
        case 2 -> {
          run(db, "SAVEPOINT s");
          insertRows(table, 100);
          nextKey -= 100;
          run(db, "ROLLBACK TO s");
        }
        default -> insertRows(table, 1 + random.nextInt(8));
      }
      statementEnds.add(nextKey);
    }
    run(db, "COMMIT");

    assertThat(writes).hasSize(1);
    assertThat(writes.getFirst().pieces())
        .hasSizeBetween(17, 70)
        .noneMatch(LargeWrite.Piece::divisible);
    Iterator<LoneNode.Write> parts = node.writes.iterator();
    LongSummaryStatistics stored = new LongSummaryStatistics();
    for (LargeWrite.Piece piece : writes.getFirst().pieces()) {
      piece.portions().forEach(_ -> keys(parts.next()).forEach(stored));
      assertThat(stored.getCount()).isEqualTo(stored.getMax() + 1).isIn(statementEnds);
    }
    assertThat(stored.getCount()).isEqualTo(nextKey);
  }

  @Test
  void aLastRowShowsOnlyTogetherWithTheTableThatWasFilledBeforeIt() throws Exception {
    List<RowWrite> all = new CopyOnWriteArrayList<>();
    node.beforeWrite = all::add;
    run(db, "BEGIN", "DROP TABLE a", "CREATE TABLE a (k bigint PRIMARY KEY, v text)");
    copyRows("a", 18_000);
    insertRows("b", 1);
    run(db, "COMMIT");

    assertThat(all.getLast().changes()).isNotNull();
    assertThat(all.getLast().parts().getLast().table().name()).isEqualTo("b");
    assertThat(node.rows()).hasSize(18_001);
  }

  @Test
  void changesThatFitNoEntryAreRefusedBeforeTheFirstPiece() throws Exception {
    run(db, "BEGIN");
    copyRows("a", 18_000);
    for (int view = 0; view < 100; view++) {
      run(db, "CREATE VIEW v" + view + " AS SELECT '" + KILOBYTE.repeat(50) + "'");
    }

    refused("54000", db, "COMMIT");

    assertThat(writes).isEmpty();
  }

  @Test
  void aSwapBeforeTheCommitIsFoundBeforeAnyPieceIsStored() throws Exception {
    run(db, "BEGIN", "CREATE ROLE r");
    copyRows("narrow", 20_000);
    try (Connection other = node.connect("")) {
      run(other, "ALTER TABLE narrow RENAME TO old; ALTER TABLE b RENAME TO narrow");
    }
    insertRows("c", 1);
    writes.clear();

    refused("40001", db, "COMMIT");

    assertThat(writes).isEmpty();
  }

  private long[] storedKeys() {
    return node.writes.stream().flatMapToLong(LargeTransactionTest::keys).toArray();
  }

  private Session cancelledAtEachWrite() {
    Session session = node.sessions.open(new Login("winnow", null), Map.of(), _ -> {});
    node.beforeLargeWrite =
        write -> {
          writes.add(write);
          session.cancel();
        };
    return session;
  }

  private void fill(Session session, String table) {
    step(session, insert(table, 20_000));
  }

  private static void step(Session session, String sql) {
    session.run(
        () -> {
          try (Portal portal = session.start(Script.single(Sql.of(sql)), List.of())) {
            if (portal.result() instanceof Result.Rows) {
              portal.take(1).next();
            }
          }
        });
  }

  private static LongStream keys(LoneNode.Write write) {
    return LongStream.of(((LongColumn) write.rows().column(0)).values()).limit(write.rows().rows());
  }

  private void insertRows(String table, int count) throws SQLException {
    run(db, insert(table, count));
  }

  private String insert(String table, int count) {
    StringJoiner sql = new StringJoiner(", ", "INSERT INTO " + table + " VALUES ", "");
    for (int row = 0; row < count; row++) {
      sql.add("(" + nextKey++ + ", '" + KILOBYTE + "')");
    }
    return sql.toString();
  }

  private void copyRows(String table, int count) throws SQLException, IOException {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < count; row++) {
      csv.append(nextKey++).append(',').append(KILOBYTE).append('\n');
    }
    copy(db, table, csv.toString());
  }
}
