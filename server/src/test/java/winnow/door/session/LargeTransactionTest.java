package winnow.door.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.door.session.Jdbc.copy;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.base.row.LongColumn;
import winnow.door.session.syntax.Script;
import winnow.query.sql.syntax.Sql;
import winnow.rows.ingest.RowWrite;

/** Transactions that are stored in pieces. Their rows have the keys 0, 1, 2 in the order sent. */
class LargeTransactionTest {
  private static final String KILOBYTE = "x".repeat(1000);

  private final List<RowWrite> writes = new CopyOnWriteArrayList<>();
  private LoneNode node;
  private Connection db;
  private long nextKey;

  @BeforeEach
  void start(@TempDir Path folder) throws SQLException {
    node = new LoneNode(folder, Map.of(), null);
    node.beforeWrite = writes::add;
    db = node.connect("preferQueryMode=simple");
    run(db, "CREATE TABLE a (k bigint PRIMARY KEY, v text)");
    run(db, "CREATE TABLE b (k bigint PRIMARY KEY, v text)");
    run(db, "CREATE TABLE c (k bigint PRIMARY KEY, v text)");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void thePiecesOfAStatementDependOnEachOther() throws Exception {
    copyRows("a", 20_000);

    assertThat(writes).hasSizeGreaterThan(1);
    assertThat(writes.getFirst().series()).isNotNull();
    assertThat(writes).extracting(RowWrite::series).containsOnly(writes.getFirst().series());
  }

  @Test
  void noErrorAfterTheFirstPieceSaysThatNothingWasStored() {
    node.beforeWrite =
        _ -> {
          if (!node.writes.isEmpty()) {
            // As when a cancellation interrupts a read of the spool.
            throw new UncheckedIOException(new ClosedByInterruptException());
          }
        };

    refused("40003", () -> copyRows("a", 20_000));

    assertThat(node.writes).hasSize(1);
  }

  @Test
  void aFaultDuringTheCommitLeavesAllRowsOrNone() {
    node.writesAllowed = 1;

    refused("40003", () -> copyRows("a", 20_000));

    showsAPartOf(20_000);
  }

  @Test
  void aRightThatIsRevokedDuringTheCommitLeavesAllRowsOrNone() throws SQLException {
    run(
        db,
        "CREATE ROLE loader LOGIN",
        "GRANT INSERT ON a TO loader",
        "GRANT INSERT ON b TO loader");
    // The piece for b waits for the answers to those for a, and they wait for the revocation.
    Runnable revoke =
        () ->
            assertThatCode(() -> run(db, "REVOKE INSERT ON b FROM loader"))
                .doesNotThrowAnyException();
    node.beforeWrite =
        _ -> {
          if (node.writes.isEmpty()) {
            node.answers = CompletableFuture.runAsync(revoke).orTimeout(20_000, MILLISECONDS);
          }
        };

    try (Session session =
        node.sessions.open(new Session.Login("loader", false), Map.of(), _ -> {})) {
      fill(session, "a");
      step(session, insert("b", 1));
      assertThatThrownBy(() -> session.run(session::sync))
          .hasMessageContaining("permission denied");
    }

    showsAPartOf(20_001);
  }

  @Test
  void aCancelRequestOrAHangUpAfterTheFirstPieceLeavesNoPart() {
    try (Session session = cancelledAtEachWrite()) {
      fill(session, "a");
      session.run(session::sync);
    }

    assertThat(writes).hasSizeGreaterThan(1);
    assertThat(node.rows()).hasSize(20_000);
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
    run(db, "BEGIN");
    insertRows("b", 1);
    copyRows("a", 18_000);
    insertRows("b", 1);
    insertRows("a", 2);
    insertRows("c", 1);
    insertRows("a", 300);
    insertRows("b", 1);
    run(db, "COMMIT");

    assertThat(node.writes.stream().flatMapToLong(LargeTransactionTest::keys).toArray())
        .isEqualTo(LongStream.range(0, nextKey).toArray());
  }

  @Test
  void aPieceForAnotherTableWaitsUntilThoseBeforeItAreNumbered() throws Exception {
    List<Boolean> earlierWereAnswered = new CopyOnWriteArrayList<>();
    node.beforeWrite =
        write -> {
          if (write.parts().getFirst().table().name().equals("b")) {
            earlierWereAnswered.add(node.answers.isDone());
          }
          node.answers = new CompletableFuture<>().completeOnTimeout(0, 200, MILLISECONDS);
        };
    run(db, "BEGIN");
    copyRows("a", 18_000);
    insertRows("b", 1);
    run(db, "COMMIT");

    assertThat(earlierWereAnswered).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyPieceEndsAfterTheFirstStatementsHoweverTheyAlternate(int seed) throws Exception {
    Random random = new Random(seed);
    Set<Long> statementEnds = new HashSet<>();
    run(db, "BEGIN");
    while (nextKey < 20_000) {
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

    assertThat(writes).hasSizeBetween(5, 20);
    Iterator<LoneNode.Write> parts = node.writes.iterator();
    LongSummaryStatistics stored = new LongSummaryStatistics();
    for (RowWrite piece : writes) {
      piece.parts().forEach(_ -> keys(parts.next()).forEach(stored));
      assertThat(stored.getCount()).isEqualTo(stored.getMax() + 1).isIn(statementEnds);
    }
    assertThat(stored.getCount()).isEqualTo(nextKey);
  }

  @Test
  void aLastRowShowsOnlyTogetherWithTheTableThatWasFilledBeforeIt() throws Exception {
    run(db, "BEGIN", "DROP TABLE a", "CREATE TABLE a (k bigint PRIMARY KEY, v text)");
    copyRows("a", 18_000);
    insertRows("b", 1);
    run(db, "COMMIT");

    assertThat(writes.getLast().changes()).isNotNull();
    assertThat(writes.getLast().parts().getLast().table().name()).isEqualTo("b");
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
    copyRows("a", 20_000);
    try (Connection other = node.connect("")) {
      run(other, "ALTER TABLE a RENAME TO old; ALTER TABLE b RENAME TO a");
    }
    insertRows("c", 1);
    writes.clear();

    refused("40001", db, "COMMIT");

    assertThat(writes).isEmpty();
  }

  private void showsAPartOf(int rows) {
    int left = node.rows().size();
    String symptom = "the rows that the transaction left";
    KnownBug.shows(symptom, () -> assertThat(left).as(symptom).isIn(0, rows));
  }

  private Session cancelledAtEachWrite() {
    Session session = node.sessions.open(new Session.Login("winnow", false), Map.of(), _ -> {});
    node.beforeWrite =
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
