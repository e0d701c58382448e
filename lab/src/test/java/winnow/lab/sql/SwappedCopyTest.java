package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

/** A table gives way to a copy of itself. Each test has its own names, in place of the @. */
@Timeout(120)
class SwappedCopyTest {
  private static final AtomicInteger TESTS = new AtomicInteger();
  private static final String COPY = "CREATE TABLE next@ (PRIMARY KEY (id)) AS ";
  private static final String RENAMES =
      "; ALTER TABLE t@ RENAME TO old@; ALTER TABLE next@ RENAME TO t@";
  private static final String SWAP = "; DROP VIEW IF EXISTS v@" + RENAMES;

  @TempDir static Path folder;
  private static ProcessCluster cluster;
  private final String suffix = "_" + TESTS.incrementAndGet();
  private Connection admin;
  private Connection feed;

  @BeforeAll
  static void start() throws Exception {
    cluster = ProcessCluster.start(folder, 3, "extent.rows=1000");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void fill() throws SQLException {
    admin = cluster.connect(0);
    feed = cluster.connect(1);
    run(
        admin,
        """
        CREATE TABLE t@ (id int PRIMARY KEY); CREATE TABLE spare@ (id int PRIMARY KEY);
        CREATE VIEW v@ AS TABLE t@; INSERT INTO t@ VALUES (1); SET winnow.fresh = on""");
  }

  @AfterEach
  void leave() throws SQLException {
    admin.close();
    feed.close();
  }

  private void run(Connection connection, String sql) throws SQLException {
    execute(connection, sql.replace("@", suffix));
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXPIRE BEFORE %d", "CLOSE id BEFORE 2"})
  void aCopyThatWouldLetALateResendWinIsNotSwappedIn(String change) throws SQLException {
    run(admin, "ALTER TABLE t@ " + change.formatted(number(admin, "SELECT watermark()")));

    assertThatThrownBy(() -> run(admin, COPY + "TABLE t@" + SWAP))
        .hasMessageContaining("would lack its expired keys and closed period");
    assertThatThrownBy(() -> run(admin, "TABLE old@")).hasMessageContaining("does not exist");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t@ RENAME TO first@; ALTER TABLE other@ RENAME TO t@",
        "ALTER TABLE t@ RENAME TO first@; ALTER TABLE other@ RENAME TO t@ | DROP TABLE first@",
        "DROP TABLE t@; ALTER TABLE other@ RENAME TO t@",
        "DROP TABLE t@ | ALTER TABLE other@ RENAME TO t@",
        "ALTER TABLE t@ RENAME TO first@ | CREATE TABLE t@ (id int PRIMARY KEY)"
      })
  void aCopyFromBeforeAnotherSwapNeedsTheRowsThatTheNameHasGotSince(String otherSwap)
      throws SQLException {
    run(admin, "DROP VIEW v@;" + COPY + "TABLE t@");
    run(admin, COPY.replace("next", "other") + "TABLE t@");
    for (String transaction : Splitter.on('|').split(otherSwap)) {
      run(admin, transaction);
    }
    run(feed, "INSERT INTO t@ VALUES (2)");

    for (String swap : List.of(RENAMES, "DROP TABLE t@; ALTER TABLE next@ RENAME TO t@")) {
      assertThatThrownBy(() -> run(admin, swap)).hasMessageContaining("_seq >= 0");
    }

    run(admin, "INSERT INTO next@ SELECT * FROM t@ WHERE _seq >= 0");
    run(admin, RENAMES);
    assertThat(count()).isEqualTo(2);
  }

  @Test
  void aTableThatTakesItsNameBackNeedsTheRowsThatHaveComeSince() throws SQLException {
    String back = "ALTER TABLE t@ RENAME TO next@; ALTER TABLE old@ RENAME TO t@";
    run(admin, COPY + "TABLE t@" + SWAP);
    run(admin, back);
    run(admin, RENAMES);
    run(admin, back);

    run(feed, "INSERT INTO t@ VALUES (2)");
    assertThatThrownBy(() -> run(admin, RENAMES)).hasMessageContaining("lacks the rows");
    run(admin, "INSERT INTO next@ TABLE t@");
    run(admin, RENAMES);

    run(feed, "INSERT INTO t@ VALUES (3)");
    assertThatThrownBy(() -> run(admin, "DROP TABLE t@; ALTER TABLE old@ RENAME TO t@"))
        .hasMessageContaining("lacks the rows");
    assertThat(count()).isEqualTo(3);
  }

  @Test
  void aCopyOfACopyGetsNoCreditForACatchUpThatItHasNotRead() throws SQLException {
    run(admin, "DROP VIEW v@; INSERT INTO spare@ TABLE t@");
    run(admin, "INSERT INTO t@ VALUES (2)");
    run(admin, "BEGIN; TABLE spare@");
    run(feed, "SET winnow.fresh = on; INSERT INTO spare@ TABLE t@");
    run(admin, COPY + "TABLE spare@; COMMIT");

    assertThatThrownBy(() -> run(admin, RENAMES)).hasMessageContaining("lacks the rows");

    run(admin, "INSERT INTO next@ TABLE spare@");
    run(admin, RENAMES);
    assertThat(count()).isEqualTo(2);
  }

  /** The even half is read first. The feed's connection then copies the odd one. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO next@ %s | COMMIT | ",
        "BEGIN; INSERT INTO next@ %s | | COMMIT",
        "INSERT INTO spare@ %s | | INSERT INTO next@ TABLE spare@"
      })
  void aCopyInPartsLacksWhatHasComeSinceTheFirstWasRead(String script) throws SQLException {
    String half = "SELECT * FROM t@ WHERE id % 2 = ";
    List<String> steps = Splitter.on('|').splitToList(script.formatted(half + 0));
    run(admin, "DROP VIEW v@; INSERT INTO t@ VALUES (4); CREATE TABLE next@ (id int PRIMARY KEY)");
    run(admin, steps.get(0));
    run(feed, "INSERT INTO t@ VALUES (2)");
    run(feed, "BEGIN; INSERT INTO next@ " + half + 1);
    run(admin, steps.get(1));
    run(feed, "COMMIT");
    run(admin, steps.get(2));

    assertThatThrownBy(() -> run(admin, RENAMES)).hasMessageContaining("lacks the rows");
    assertThat(count()).isEqualTo(3);
  }

  @Test
  void aCatchUpDoesNotMakeUpForAnEarlierPartThatEndsMeanwhile() throws SQLException {
    String half = "INSERT INTO spare@ SELECT * FROM t@ WHERE id % 2 = ";
    run(admin, "DROP VIEW v@; INSERT INTO t@ VALUES (4)");
    run(admin, "BEGIN;" + half + 0);
    run(feed, "INSERT INTO t@ VALUES (2)");
    run(feed, half + 1);
    long next = number(feed, "SELECT _seq + 1 FROM t" + suffix + " WHERE id = 2");
    run(feed, "INSERT INTO t@ VALUES (3)");
    run(feed, "BEGIN; INSERT INTO spare@ SELECT * FROM t@ WHERE _seq >= " + next);
    run(admin, "COMMIT");
    run(feed, "COMMIT");

    assertThatThrownBy(() -> run(admin, RENAMES.replace("next", "spare")))
        .hasMessageContaining("lacks the rows");
  }

  /** As after a fill that failed at its commit. */
  @Test
  void aCopyWithoutRowsIsToldToCatchUpFromTheStart() throws SQLException {
    run(admin, "DROP VIEW v@;" + COPY + "SELECT * FROM t@ WHERE id < 0");
    run(feed, "INSERT INTO t@ VALUES (2)");

    assertThatThrownBy(() -> run(admin, RENAMES)).hasMessageContaining("_seq >= 0 ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "DROP TABLE kept@"})
  void aCopyOfAnOvertakenCopyNeedsThoseRowsToo(String then) throws SQLException {
    run(admin, "DROP VIEW v@;" + COPY.replace("next", "kept") + "TABLE t@");
    run(admin, COPY + "TABLE t@" + RENAMES);
    run(admin, "DROP TABLE old@");
    run(admin, COPY + "TABLE kept@");
    run(admin, then);
    run(feed, "INSERT INTO t@ VALUES (2)");

    assertThatThrownBy(() -> run(admin, RENAMES)).hasMessageContaining("lacks the rows");
  }

  @Test
  void aDropThatComesBeforeTheRenameOfAnOvertakenCopyIsRefused() throws SQLException {
    run(admin, "DROP VIEW v@;" + COPY.replace("next", "kept") + "TABLE t@");
    run(admin, COPY + "TABLE t@" + RENAMES);
    run(feed, "INSERT INTO t@ VALUES (2)");

    Throwable refusal = catchThrowable(() -> run(admin, "DROP TABLE t@"));

    KnownBug.shows(
        "the drop's refusal", () -> assertThat(refusal).as("the drop's refusal").isNotNull());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + "TABLE t@",
        "CREATE TABLE made@ (PRIMARY KEY (id)) AS TABLE t@ | ALTER TABLE made@ RENAME TO next@"
      })
  void aSecondSwapThroughTheSameNameIsCheckedToo(String copy) throws SQLException {
    run(admin, "DROP VIEW v@;" + COPY + "TABLE t@");
    run(admin, RENAMES);
    run(admin, "DROP TABLE old@");
    for (String transaction : Splitter.on('|').split(copy)) {
      run(admin, transaction);
    }
    run(feed, "INSERT INTO t@ VALUES (2)");

    assertThatThrownBy(() -> run(admin, RENAMES)).hasMessageContaining("lacks the rows");
  }

  @Test
  void mergingASideTableTwiceIsNoCatchUpWithItsSource() throws SQLException {
    run(admin, "DROP VIEW v@;" + COPY + "TABLE t@");
    run(admin, "INSERT INTO t@ VALUES (2)");
    run(admin, "INSERT INTO spare@ SELECT * FROM t@ WHERE id = 1");

    run(admin, "INSERT INTO next@ TABLE spare@");
    run(admin, "INSERT INTO next@ TABLE spare@");

    assertThatThrownBy(() -> run(admin, RENAMES)).hasMessageContaining("lacks the rows");
  }

  @Test
  void aSwapIsNotTakenBackByAnExchangeOfNames() throws SQLException {
    run(admin, COPY + "TABLE t@" + SWAP);
    run(feed, "INSERT INTO t@ VALUES (2)");
    String exchange =
        "ALTER TABLE t@ RENAME TO next@; ALTER TABLE old@ RENAME TO t@; ALTER TABLE next@ RENAME TO old@";

    assertThatThrownBy(() -> run(admin, exchange)).hasMessageContaining("lacks the rows");
  }

  @Test
  void aNewTableThatIsFilledFromAnOvertakenCopyDoesNotGetTheName() throws SQLException {
    run(admin, "DROP VIEW v@;" + COPY.replace("next", "kept") + "TABLE t@");
    run(admin, COPY + "TABLE t@" + RENAMES);
    run(feed, "INSERT INTO t@ VALUES (2)");
    run(admin, "ALTER TABLE t@ RENAME TO previous@");

    assertThatThrownBy(() -> run(admin, COPY.replace("next", "t") + "TABLE kept@"))
        .hasMessageContaining("lacks the rows");
  }

  @Test
  void aSwapInSeparateStatementsLeavesTheOldTableFree() throws SQLException {
    run(admin, "DROP VIEW v@;" + COPY + "TABLE t@");
    run(admin, "ALTER TABLE t@ RENAME TO old@");
    run(admin, "ALTER TABLE next@ RENAME TO t@");
    run(admin, "ALTER TABLE old@ EXPIRE BEFORE " + number(admin, "SELECT watermark()"));

    run(admin, "DROP TABLE old@");

    assertThat(count()).isEqualTo(1);
  }

  @Test
  void aCopyOfTheOldTableIsOvertakenFromTheStart() throws SQLException {
    run(admin, COPY + "TABLE t@" + SWAP);
    run(feed, "INSERT INTO t@ VALUES (2)");
    run(admin, COPY + "TABLE old@");
    run(admin, "DROP TABLE old@");

    assertThatThrownBy(() -> run(admin, RENAMES)).hasMessageContaining("lacks the rows");
  }

  @Test
  void aNightlyJobMayRenameFirst() throws SQLException {
    String refill = COPY.replace("next", "t") + "TABLE old@";
    run(admin, "DROP VIEW v@; ALTER TABLE t@ RENAME TO old@");
    run(admin, refill);

    for (int night = 2; night < 5; night++) {
      run(admin, "INSERT INTO t@ VALUES (" + night + ")");
      run(admin, "DROP TABLE old@; ALTER TABLE t@ RENAME TO old@;" + refill);
    }

    assertThat(count()).isEqualTo(4);
  }

  @Test
  void aNightlyJobMayExchangeTwoNames() throws SQLException {
    run(admin, "DROP VIEW v@");

    for (int night = 2; night < 5; night++) {
      run(admin, "DROP TABLE IF EXISTS next@");
      run(admin, COPY + "TABLE t@");
      run(admin, "INSERT INTO next@ VALUES (" + night + ")");
      String exchange = RENAMES + "; ALTER TABLE old@ RENAME TO next@";
      for (String step : night == 3 ? List.of(exchange) : Splitter.on(';').split(exchange)) {
        run(admin, step);
      }
    }

    assertThat(count()).isEqualTo(4);
  }

  @Test
  void twoTablesMayBeSwappedThroughOneName() throws SQLException {
    run(admin, "DROP VIEW v@; INSERT INTO spare@ VALUES (1)");

    for (String table : List.of("t@", "spare@", "t@", "spare@")) {
      run(admin, COPY + "TABLE " + table);
      run(
          admin,
          "ALTER TABLE %s RENAME TO old@; ALTER TABLE next@ RENAME TO %1$s".formatted(table));
      run(admin, "DROP TABLE old@");
    }

    assertThat(count()).isEqualTo(1);
  }

  @Test
  void aCopyThatIsOnlyKeptHindersNoLaterSwap() throws SQLException {
    run(admin, "DROP VIEW v@;" + COPY.replace("next", "kept") + "TABLE t@");

    for (int id = 2; id < 5; id++) {
      run(admin, COPY + "TABLE t@" + RENAMES);
      run(admin, "DROP TABLE old@");
      run(feed, "INSERT INTO t@ VALUES (" + id + ")");
    }

    assertThat(count()).isEqualTo(4);
  }

  private long count() throws SQLException {
    return number(admin, "SELECT count(*) FROM t" + suffix + " WHERE id > 0");
  }

  static Stream<String> swaps() {
    return Stream.of(
        COPY + "TABLE t@" + SWAP,
        COPY + "TABLE v@" + SWAP,
        COPY + "SELECT id FROM raw.t@" + SWAP,
        COPY + "SELECT id FROM t@ WHERE id > 1" + SWAP,
        COPY + "TABLE t@; INSERT INTO t@ VALUES (-1)" + SWAP,
        COPY + "TABLE t@; DROP TABLE t@ CASCADE; ALTER TABLE next@ RENAME TO t@",
        "INSERT INTO spare@ TABLE t@; DROP TABLE t@ CASCADE",
        "INSERT INTO spare@ SELECT id FROM t@ WHERE id > 1; DROP TABLE t@ CASCADE",
        "INSERT INTO spare@ VALUES ((SELECT max(id) FROM t@)); ALTER TABLE t@ RENAME TO old@",
        "TABLE t@; INSERT INTO spare@ VALUES (1); ALTER TABLE t@ RENAME TO old@",
        "DROP VIEW v@; ALTER TABLE t@ RENAME TO old@; CREATE TABLE t@ (id int PRIMARY KEY); INSERT INTO t@ TABLE old@",
        COPY
            + "SELECT id * g AS id, repeat('x', 1000) FROM t@, generate_series(1, 20000) g GROUP BY 1"
            + SWAP);
  }

  @ParameterizedTest
  @MethodSource("swaps")
  void itFailsIfRowsHaveArrivedAndSucceedsOnceTheFeedsStop(String swap) throws SQLException {
    run(admin, "BEGIN;" + swap);
    run(feed, "INSERT INTO t@ VALUES (2)");

    assertThatThrownBy(() -> execute(admin, "COMMIT"))
        .hasFieldOrPropertyWithValue("SQLState", "40001")
        .hasMessageContaining("Stop the feeds first");

    assertThat(count()).isEqualTo(2);
    run(admin, "BEGIN;" + swap + "; COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD fee int", "RENAME net TO fee"})
  void itFailsIfAColumnHasGotItsNameSinceTheWatermark(String change) throws SQLException {
    run(admin, "ALTER TABLE t@ ADD net int");
    run(admin, "BEGIN; SELECT watermark()");
    run(feed, "ALTER TABLE t@ " + change);
    run(admin, COPY + "TABLE t@" + SWAP);

    Refusal.refused("40001", admin, "COMMIT");

    run(admin, "ALTER TABLE t@ ADD own int;" + COPY + "TABLE t@" + SWAP);
    assertThat(number(admin, "SELECT coalesce(fee, own, id) FROM t" + suffix)).isEqualTo(1);
  }

  @Test
  void rowsCountAlsoOnceTheyAreFrozen() throws Exception {
    run(admin, "BEGIN;" + COPY + "TABLE t@" + SWAP);
    run(feed, "INSERT INTO t@ SELECT generate_series(2, 1001)");
    String frozen =
        "SELECT count(*) FROM sys.extents WHERE state = 'frozen' AND raw_rows = 1000 AND table_name = 't"
            + suffix
            + "'";
    while (number(feed, frozen) == 0) {
      Thread.sleep(50);
    }

    Refusal.refused("40001", admin, "COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + "TABLE t@ WITH NO DATA" + SWAP,
        COPY + "TABLE t@; DROP TABLE spare@; ALTER TABLE next@ RENAME TO spare@",
        COPY + "TABLE t@; ALTER TABLE t@ ADD more int",
        "INSERT INTO spare@ VALUES (1); TABLE t@; ALTER TABLE t@ RENAME TO old@",
        "SAVEPOINT s; INSERT INTO spare@ TABLE t@; ROLLBACK TO s; ALTER TABLE t@ RENAME TO old@"
      })
  void feedsDoNotStopOtherChanges(String changes) throws SQLException {
    long logged = number(admin, "SELECT count(*) FROM sys.changes");
    run(admin, "BEGIN;" + changes);
    run(feed, "INSERT INTO t@ VALUES (2)");

    execute(admin, "COMMIT");

    assertThat(number(admin, "SELECT count(*) FROM sys.changes")).isGreaterThan(logged);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SWAP,
        "DROP TABLE t@ CASCADE; ALTER TABLE next@ RENAME TO t@",
        "DROP TABLE t@ CASCADE; COMMIT; ALTER TABLE next@ RENAME TO t@",
        "CREATE TABLE third@ (PRIMARY KEY (id)) AS TABLE next@; DROP TABLE next@, t@ CASCADE; ALTER TABLE third@ RENAME TO t@"
      })
  void aLaterTransactionSwapsACopyInOnlyOnceItHasCaughtUp(String swap) throws SQLException {
    run(admin, COPY + "TABLE t@");
    run(feed, "INSERT INTO t@ VALUES (2)");
    assertThat(Refusal.refused("55000", () -> run(feed, swap))).contains("rows that have arrived");

    run(admin, "INSERT INTO next@ SELECT id FROM t@ WHERE id > 2");
    run(admin, "BEGIN; INSERT INTO next@ TABLE t@; ROLLBACK");
    Refusal.refused("55000", () -> run(feed, swap));

    run(admin, "INSERT INTO next@ SELECT id FROM t@ WHERE _seq >= 0");
    run(feed, swap);
    assertThat(count()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE _seq > #",
        "WHERE _seq < #",
        "WHERE _seq >= # AND _seq < # + 1",
        "WHERE _seq >= # LIMIT 1",
        "JOIN (VALUES (2)) few (id) USING (id) WHERE _seq >= #"
      })
  void aQueryThatMayMissRowsIsNoCatchingUp(String part) throws SQLException {
    long copied = number(admin, "SELECT watermark()");
    run(admin, "SET winnow.as_of = " + copied);
    run(feed, "INSERT INTO t@ VALUES (2), (3)");
    run(admin, COPY + "TABLE t@; RESET winnow.as_of");

    run(admin, "INSERT INTO next@ SELECT id FROM t@ " + part.replace("#", "" + copied));
    Refusal.refused("55000", () -> run(admin, SWAP));

    String whole = "INSERT INTO next@ SELECT id FROM t@ WHERE _seq >= ?";
    try (PreparedStatement catchUp = admin.prepareStatement(whole.replace("@", suffix))) {
      catchUp.setLong(1, copied);
      catchUp.execute();
    }
    run(admin, SWAP);
    assertThat(count()).isEqualTo(3);
  }

  @Test
  void aCopyDoesNotTakeTheNameThatItsSourceHasLeft() throws SQLException {
    run(admin, "INSERT INTO spare@ TABLE v@");
    run(feed, "INSERT INTO t@ VALUES (2)");
    run(admin, "DROP VIEW v@; ALTER TABLE t@ RENAME TO old@");
    Refusal.refused("55000", () -> run(admin, "ALTER TABLE spare@ RENAME TO t@"));

    run(admin, "INSERT INTO spare@ TABLE old@; ALTER TABLE spare@ RENAME TO t@");
    assertThat(count()).isEqualTo(2);
    run(admin, "DROP TABLE old@ CASCADE");
  }

  @Test
  void rowsThatArriveDuringALaterSwapCountToo() throws SQLException {
    run(admin, COPY + "TABLE t@");
    run(admin, "BEGIN" + SWAP);
    run(feed, "INSERT INTO t@ VALUES (2)");
    assertThatThrownBy(() -> execute(admin, "COMMIT")).hasMessageContaining("Stop the feeds");
    assertThat(count()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXPIRE BEFORE %d", "CLOSE id BEFORE 2", "ADD fee int"})
  void aCopyThatLacksKeysOrColumnsIsSwappedInOnlyOnPurpose(String change) throws SQLException {
    run(admin, COPY + "TABLE t@");
    run(admin, "ALTER TABLE t@ " + change.formatted(number(admin, "SELECT watermark()")));
    Refusal.refused("55000", () -> run(admin, SWAP));
    run(admin, "INSERT INTO next@ SELECT id FROM t@");
    Refusal.refused("55000", () -> run(admin, SWAP));

    run(admin, "SET winnow.check_copies = off" + SWAP);
    run(feed, "DROP TABLE old@ CASCADE");
    assertThat(count()).isEqualTo(1);
  }

  /** Key 1 wins with 10 and loses with 99, and key 2 wins with 20. */
  private void addAmounts() throws SQLException {
    run(
        admin,
        """
        DROP TABLE t@ CASCADE; CREATE TABLE t@ (id int PRIMARY KEY, amount int); COMMIT;
        INSERT INTO t@ VALUES (1, 10), (2, 20), (1, 99); INSERT INTO spare@ VALUES (1), (2); COMMIT;
        CREATE VIEW v@ AS SELECT id, amount FROM raw.t@""");
  }

  private String fromTheSecondRow(String sql) throws SQLException {
    return sql.replace("#", "" + number(admin, "SELECT min(_seq) + 1 FROM t" + suffix));
  }

  private long total(String relation) throws SQLException {
    return number(admin, "SELECT sum(amount) FROM " + relation + suffix);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + "SELECT id, amount FROM raw.t@",
        COPY + "SELECT id, amount FROM raw.t@ ORDER BY _seq DESC",
        COPY + "SELECT id, amount FROM raw.t@ ORDER BY _seq::text",
        COPY + "SELECT id, amount FROM raw.t@ WHERE amount > 10 ORDER BY _seq",
        COPY + "SELECT id, amount FROM raw.t@ WHERE _seq >= # ORDER BY _seq",
        COPY + "TABLE v@",
        COPY + "SELECT id, amount FROM excluded.t@; INSERT INTO next@ TABLE t@",
        COPY
            + "TABLE t@ LIMIT 1; COMMIT; INSERT INTO next@ TABLE v@; COMMIT; INSERT INTO next@ TABLE t@",
        COPY + "SELECT t.id, amount * s.id AS amount FROM t@ t, spare@ s",
        COPY + "SELECT id / 3 AS id, amount FROM t@",
        COPY + "SELECT DISTINCT id, amount FROM raw.t@",
        COPY + "SELECT DISTINCT id / 3 AS id, amount FROM t@",
        COPY + "SELECT id, amount FROM t@ GROUP BY id, ROLLUP (amount)",
        "CREATE TABLE next@ (PRIMARY KEY (id, amount)) AS SELECT id, amount FROM raw.t@ ORDER BY _seq",
        "CREATE TABLE step@ (PRIMARY KEY (id)) AS TABLE v@; COMMIT;" + COPY + "TABLE step@"
      })
  void aCopyThatMayHaveOtherWinnersIsSwappedInOnlyOnPurpose(String copy) throws SQLException {
    addAmounts();
    run(admin, fromTheSecondRow(copy));

    for (String swap : List.of(SWAP, "DROP TABLE t@ CASCADE")) {
      assertThat(Refusal.refused("55000", () -> run(feed, swap))).contains("other winners");
    }
    assertThat(total("t")).isEqualTo(30);
    run(admin, "SET winnow.check_copies = off" + SWAP);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + "TABLE v@" + SWAP,
        "DROP VIEW v@; ALTER TABLE t@ RENAME TO old@; COMMIT; CREATE TABLE t@ (PRIMARY KEY (id)) AS SELECT id, amount FROM raw.old@",
        "DROP VIEW v@; ALTER TABLE t@ RENAME TO old@; CREATE TABLE t@ (id int PRIMARY KEY, amount int); COMMIT; INSERT INTO t@ SELECT id, amount FROM raw.old@"
      })
  void soIsOneThatGetsTheNameWithItsRowsOrBeforeThem(String swap) throws SQLException {
    addAmounts();
    assertThat(Refusal.refused("55000", () -> run(admin, swap))).contains("other winners");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, amount::bigint FROM raw.t@ ORDER BY _seq",
        "SELECT id::bigint, amount FROM t@",
        "SELECT id::numeric(20, 2), amount FROM t@",
        "SELECT id::text, amount FROM t@",
        "SELECT DISTINCT * FROM t@",
        "SELECT id, amount, count(*) FROM t@ GROUP BY amount, id",
        "SELECT t.id, amount, s.id AS found FROM t@ t LEFT JOIN spare@ s ON s.id = t.id",
        "SELECT * FROM t@ WHERE id IN (TABLE spare@)",
        "SELECT id, sum(amount) AS amount FROM t@ GROUP BY id",
        "TABLE t@; COMMIT; INSERT INTO t@ VALUES (2, 99); COMMIT; INSERT INTO next@ SELECT id, amount FROM raw.t@ WHERE _seq >= # ORDER BY _seq"
      })
  void aCopyThatKeepsTheWinnersIsSwappedIn(String query) throws SQLException {
    addAmounts();
    run(admin, COPY + fromTheSecondRow(query) + SWAP);
    assertThat(total("t")).isEqualTo(30);
  }

  @Test
  void keysThatPaddingMakesEqualAreNotSwappedIn() throws SQLException {
    run(admin, "CREATE TABLE loose@ (k text PRIMARY KEY); INSERT INTO loose@ VALUES ('a'), ('a ')");
    run(admin, "CREATE TABLE padded@ (k char(3) PRIMARY KEY); INSERT INTO padded@ TABLE loose@");
    assertThat(Refusal.refused("55000", () -> run(admin, "DROP TABLE loose@")))
        .contains("other winners");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VIEW", "MATERIALIZED VIEW"})
  void noViewStaysBehindOnTheOldTable(String kind) throws SQLException {
    addAmounts();
    String create = "; CREATE " + kind + " v@ AS SELECT sum(amount) AS amount FROM t@";
    run(admin, "DROP VIEW v@" + create + ";" + COPY + "TABLE t@");
    for (String swap :
        List.of(
            RENAMES,
            "ALTER TABLE t@ RENAME TO old@; CREATE TABLE t@ (id int PRIMARY KEY)",
            "ALTER TABLE t@ RENAME TO old@; COMMIT; ALTER TABLE next@ RENAME TO t@")) {
      assertThat(Refusal.refused("55000", () -> run(feed, swap))).contains("would stay behind");
    }

    run(admin, "ALTER TABLE next@ RENAME TO t@; DROP " + kind + " v@" + create);
    run(admin, "INSERT INTO t@ VALUES (3, 5)");
    assertThat(total("v")).isEqualTo(35);
  }

  @Test
  void aViewMovesByBeingReplacedAndStaysIfItNamesTheOldTable() throws SQLException {
    run(
        admin,
        COPY
            + "TABLE t@"
            + RENAMES
            + "; CREATE OR REPLACE VIEW v@ AS TABLE t@; CREATE VIEW kept@ AS TABLE old@");
    run(admin, "INSERT INTO t@ VALUES (2)");
    assertThat(number(admin, "SELECT count(*) FROM v" + suffix)).isEqualTo(2);
    assertThat(number(admin, "SELECT count(*) FROM kept" + suffix)).isOne();
  }

  @Test
  void aTableOfTotalsDoesNotKeepItsSourceFromBeingDropped() throws SQLException {
    run(admin, "CREATE TABLE totals@ (PRIMARY KEY (n)) AS SELECT count(*) AS n FROM t@");
    run(feed, "INSERT INTO t@ VALUES (2)");
    run(admin, "DROP TABLE t@ CASCADE");
    Refusal.refused("42P01", () -> run(admin, "TABLE t@"));
  }

  /**
   * The feeds pause for about as long as a swap takes, so that many swaps meet rows in flight. On
   * shared cores a swap outlasts their longest pause, and none gets through.
   */
  @Tag("alone")
  @ParameterizedTest
  @ValueSource(strings = {"", "; INSERT INTO t@ VALUES (-1)"})
  void noAcknowledgedRowIsLeftBehindWhileFeedsRun(String ownRow) throws Exception {
    run(admin, "DROP VIEW v@");
    AtomicInteger ids = new AtomicInteger(1);
    AtomicBoolean done = new AtomicBoolean();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> feeds = new ArrayList<>();
      for (int node : List.of(0, 2)) {
        feeds.add(threads.submit(() -> send(node, ids, done)));
      }
      try {
        for (int swapped = 0, refused = 0; swapped < 8 || refused < 3; ) {
          try {
            run(admin, "BEGIN; DROP TABLE IF EXISTS old@;" + COPY + "TABLE t@" + ownRow + SWAP);
            execute(admin, "COMMIT");
            swapped++;
          } catch (SQLException conflict) {
            assertThat(conflict.getMessage()).contains("Stop the feeds first");
            refused++;
          }
        }
      } finally {
        done.set(true);
      }
      for (Future<?> one : feeds) {
        one.get();
      }
    }
    assertThat(count()).isEqualTo(ids.get());
  }

  private boolean send(int node, AtomicInteger ids, AtomicBoolean done) throws Exception {
    Random random = new Random(node);
    try (Connection connection = cluster.connect(node)) {
      for (int id = 0; id != 0 || !done.get(); Thread.sleep(random.nextInt(400))) {
        id = id == 0 ? ids.incrementAndGet() : id;
        try {
          run(connection, "INSERT INTO t@ VALUES (" + id + ")");
          id = 0;
        } catch (SQLException overtaken) {
          assertThat(overtaken.getSQLState()).isIn("40001", "40003");
        }
      }
    }
    return true;
  }
}
