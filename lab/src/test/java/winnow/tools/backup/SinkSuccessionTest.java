package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** A later sink in an earlier one's target writes each winner once, or stops. */
class SinkSuccessionTest {
  private static final String EMPTY = "CREATE TABLE next (id int PRIMARY KEY)";
  private static final String VERSIONED =
      "CREATE TABLE next (id int, leg int, PRIMARY KEY (id, leg))";
  private static final String COPY = "CREATE TABLE next (PRIMARY KEY (id)) AS SELECT * FROM t";
  private static final String SWAP = "ALTER TABLE t RENAME TO old; ALTER TABLE next RENAME TO t";
  private static final String DROP_SWAP = "DROP TABLE t; ALTER TABLE next RENAME TO t";

  private static Lakes lakes;
  private static EmbeddedNode node;
  private static int lakeNumber;
  private EmbeddedNode current = node;
  private Connection db;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    lakes = Lakes.start(dir);
    node = EmbeddedNode.start(dir);
  }

  @AfterAll
  static void stop() throws Exception {
    if (lakes != null) {
      node.close();
      lakes.close();
    }
  }

  @BeforeEach
  void writeTwoRows() throws SQLException {
    db = node.connect(0);
    lakeNumber++;
    fill();
  }

  private void fill() throws SQLException {
    run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (2)");
    assertThat(create("")).isEmpty();
  }

  @AfterEach
  void dropAll() throws SQLException {
    run("DROP SINK IF EXISTS s | DROP TABLE IF EXISTS t, old, next, staging");
    assertThat(node.ledger().state().catalog().properties("sinks/")).isEmpty();
    db.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + "; " + SWAP,
        COPY + "|" + DROP_SWAP,
        "DROP SINK s |" + COPY + "| DROP TABLE t | ALTER TABLE next RENAME TO t",
        EMPTY + "| INSERT INTO next SELECT id FROM raw.t ORDER BY _seq |" + SWAP,
        EMPTY + "|" + SWAP + "| DROP SINK s | INSERT INTO t TABLE old",
        EMPTY + "| SET winnow.atomic = off | INSERT INTO next TABLE t; TABLE next;" + SWAP,
        COPY + "|" + SWAP + "| INSERT INTO t SELECT id + 1 FROM t",
        COPY + " GROUP BY id |" + SWAP,
        COPY + " WHERE id = 1 |" + SWAP + "| INSERT INTO t TABLE old",
        COPY
            + " WHERE id = 1 | BEGIN; SAVEPOINT a; INSERT INTO next TABLE t; ROLLBACK TO a;"
            + " INSERT INTO next TABLE t; COMMIT |"
            + SWAP
      })
  void itGoesOnAfterTheCopiedRows(String swap) throws Exception {
    run(swap + "| INSERT INTO t VALUES (2), (3)");

    assertThat(create("")).isEmpty();

    assertThat(written()).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + "| INSERT INTO next VALUES (3) |" + SWAP,
        COPY + "| INSERT INTO next VALUES (3) |" + DROP_SWAP,
        COPY + "| BEGIN;" + SWAP + "; INSERT INTO t VALUES (3); COMMIT",
        EMPTY + "| INSERT INTO next VALUES (1), (3) |" + SWAP,
        EMPTY + "|" + SWAP + "| INSERT INTO t VALUES (3) | DROP SINK s | INSERT INTO t TABLE old",
        EMPTY + "| INSERT INTO next TABLE t UNION SELECT 3 |" + SWAP,
        EMPTY + "|" + SWAP + "| INSERT INTO t SELECT sum(id) FROM old",
        EMPTY + "|" + SWAP + "| INSERT INTO t VALUES ((SELECT max(id) FROM old))",
        EMPTY + "|" + SWAP + "| INSERT INTO t SELECT id + 2 FROM old",
        COPY + "| DROP TABLE t | CREATE TABLE t (id int PRIMARY KEY) | INSERT INTO t TABLE next"
      })
  void itStopsWhereNoNumberPartsCopiesFromOtherRows(String swap) throws Exception {
    run(swap);
    long named = number(db, "SELECT named_since FROM sys.tables WHERE name = 't'");
    long now = number(db, "SELECT watermark()");

    for (String start : List.of("", ", start " + named, ", start " + now)) {
      assertThat(create(start)).as(start).contains("another table", "new topic or URL");
    }

    assertThat(written()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "|"})
  void aSecondRowThatIsMadeOfOneOldRowIsNotTakenForACopy(String between) throws Exception {
    run(
        VERSIONED
            + "| INSERT INTO next SELECT id, 1 FROM t"
            + between
            + "INSERT INTO next SELECT id, 2 FROM t WHERE id = 1 |"
            + SWAP);

    assertThat(create("")).contains("nothing shows which rows");
  }

  @Test
  void norIsOneWhoseKeysColumnsAreCrossed() throws Exception {
    lakeNumber++;
    run("DROP SINK s | DROP TABLE t | CREATE TABLE t (a int, b int, PRIMARY KEY (a, b))");
    run("INSERT INTO t VALUES (1, 2)");
    assertThat(create("")).isEmpty();
    run(COPY.replace("(id)", "(a, b)") + "|" + SWAP + "| INSERT INTO t SELECT b, a FROM old");

    boolean stopsOrWritesIt = !create("").isEmpty() || written().size() == 2;

    String bug = "a row with crossed key columns counts as a copy";
    KnownBug.shows(bug, () -> assertThat(stopsOrWritesIt).as(bug).isTrue());
  }

  @Test
  void aCopyWithALongerKeyMayCatchUp() throws Exception {
    run("ALTER TABLE t ADD leg int");
    long next = number(db, "SELECT watermark()");
    run(VERSIONED + "| INSERT INTO next SELECT id, 1 FROM t");
    run("INSERT INTO t VALUES (3)");
    assertThat(outcome()).isEmpty();
    run("INSERT INTO next SELECT id, 1 FROM t WHERE _seq >= " + next + "|" + SWAP);

    assertThat(create("")).isEmpty();
  }

  @Test
  void oldRowsAreRefusedBeforeASinkWithAStartHasReachedItsTarget() throws Exception {
    run(COPY + " WHERE id = 1;" + SWAP + "| DROP SINK s");
    run(lakes.sink("s", "t", "lake" + lakeNumber, ", start latest, enabled false"));

    assertThatThrownBy(() -> run("INSERT INTO t TABLE old")).hasMessageContaining("twice");
  }

  @Test
  void aTableWhoseSinkWaitsMayBeFilledFromAnother() throws Exception {
    run(EMPTY + "; INSERT INTO next VALUES (9) | DROP SINK s");
    run(lakes.sink("s", "next", "other" + lakeNumber, ", start latest, enabled false"));

    run("INSERT INTO next SELECT sum(id) FROM t");

    assertThat(number(db, "SELECT sum(id) FROM next")).isEqualTo(12);
  }

  @Test
  void oldRowsAreRefusedAfterARenameToo() throws Exception {
    run(COPY + " WHERE id = 1;" + SWAP);
    assertThat(create("")).isEmpty();
    run(COPY + "|" + DROP_SWAP);
    assertThat(create("")).isEmpty();
    run("DROP SINK s | ALTER TABLE t RENAME TO staging");

    assertThatThrownBy(() -> run("INSERT INTO staging TABLE old")).hasMessageContaining("twice");
  }

  @Test
  void aStartThatWouldSkipOrRepeatRowsIsAnsweredWithTheRightOne() throws Exception {
    run(EMPTY + "|" + SWAP);
    long early = number(db, "SELECT watermark()");
    run("INSERT INTO t TABLE old");
    long right = number(db, "SELECT watermark()");
    run("INSERT INTO t VALUES (3)");
    long late = number(db, "SELECT watermark()");

    assertThat(create(", start " + early)).endsWith("with start " + right);
    assertThat(create(", start " + late)).endsWith("with start " + right);
    assertThat(create(", start " + right)).isEmpty();
    assertThat(written()).containsExactly("1", "2", "3");
  }

  @Test
  void theOldTablesRowsMustAllHaveBeenWritten() throws Exception {
    run("DROP SINK s | INSERT INTO t VALUES (3) |" + COPY + "; " + SWAP);
    assertThat(create("")).contains("First create it for that table");

    run("DROP SINK s |" + lakes.sink("s", "old", "lake" + lakeNumber, ""));
    assertThat(outcome()).isEmpty();
    run("INSERT INTO t VALUES (4)");

    assertThat(create("")).isEmpty();
    assertThat(written()).containsExactly("1", "2", "3", "4");
  }

  @Test
  void onceItHasGoneOnNoMoreOldRowsCanBeCopied() throws Exception {
    run(COPY + " WHERE id = 1;" + SWAP);
    assertThat(create("")).isEmpty();
    run("DROP SINK s | CREATE TABLE next (PRIMARY KEY (id)) AS TABLE old");

    for (String source : List.of("old", "next")) {
      assertThatThrownBy(() -> run("INSERT INTO t TABLE " + source)).hasMessageContaining("twice");
    }
    run("CREATE TABLE staging (PRIMARY KEY (id)) AS SELECT 3 AS id | INSERT INTO t TABLE staging");

    assertThat(create("")).isEmpty();
    assertThat(written()).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsOfTheTableBeforeTheLastAreNotWrittenAgain(boolean dropsTheLast) throws Exception {
    run(COPY + " WHERE id = 1;" + SWAP);
    assertThat(create("")).isEmpty();
    run(COPY + "|" + (dropsTheLast ? DROP_SWAP : SWAP.replace("old", "staging")));
    run("INSERT INTO t TABLE old");

    assertThat(create("")).contains("nothing shows which rows");

    assertThat(written()).containsExactly("1", "2");
  }

  @Test
  void itGoesOnAfterEachOfSeveralSwaps() throws Exception {
    for (int id = 3; id < 6; id++) {
      run(COPY + "|" + DROP_SWAP + "| INSERT INTO t VALUES (" + id + ")");
      assertThat(create("")).isEmpty();
    }

    assertThat(written()).containsExactly("1", "2", "3", "4", "5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesCountAfterTheyHaveExpired(boolean fedEarly) throws Exception {
    run(COPY);
    long end = number(db, "SELECT watermark()");
    String feed = "INSERT INTO %s VALUES (3), (4)";
    run(fedEarly ? feed.formatted("next") + "|" + SWAP : SWAP + "|" + feed.formatted("t"));
    run("ALTER TABLE t EXPIRE BEFORE " + end);

    if (fedEarly) {
      assertThat(create("")).contains("other rows than copies");
    } else {
      assertThat(create("")).isEmpty();
      assertThat(written()).containsExactly("1", "2", "3", "4");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE staging EXCEPT TABLE old",
        "SELECT * FROM staging s WHERE NOT EXISTS (SELECT FROM old WHERE id = s.id)",
        "SELECT * FROM staging WHERE id NOT IN (TABLE old)",
        "SELECT s.id FROM staging s LEFT JOIN old USING (id) WHERE old.id IS NULL",
        "VALUES ((SELECT max(id) + 1 FROM t))"
      })
  void newRowsMayBeComparedWithTheOldTable(String rows) throws Exception {
    run(COPY + "|" + SWAP + "| CREATE TABLE staging (PRIMARY KEY (id)) AS SELECT 3 AS id");
    assertThat(create("")).isEmpty();

    run("INSERT INTO t " + rows);

    assertThat(outcome()).isEmpty();
    assertThat(written()).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES ((SELECT max(id) FROM old))",
        "VALUES (3), (0 + (TABLE old ORDER BY 1 DESC LIMIT 1))",
        "TABLE old EXCEPT TABLE t",
        "SELECT g FROM generate_series(1, 3) g WHERE g IN (TABLE old)",
        "SELECT g FROM generate_series(1, 3) g EXCEPT (SELECT generate_series(1, 3) EXCEPT TABLE old)"
      })
  void anOldKeyIsRefusedHoweverItIsFetched(String rows) throws Exception {
    run(COPY + " WHERE id < 2 |" + SWAP);
    assertThat(create("")).isEmpty();

    assertThatThrownBy(() -> run("INSERT INTO t " + rows)).hasMessageContaining("twice");

    assertThat(outcome()).isEmpty();
    assertThat(written()).containsExactly("1", "2");
  }

  @Test
  void anAdminCanVouchForRowsThatAClientHasCopied() throws Exception {
    run(EMPTY + "| INSERT INTO next VALUES (1), (2) |" + SWAP);
    long swap = number(db, "SELECT watermark()");
    run("INSERT INTO t VALUES (3) | SET winnow.check_copies = off");

    assertThat(create(", start " + swap)).isEmpty();

    assertThat(written()).containsExactly("1", "2", "3");
  }

  @Test
  void aPositionOfALostHistoryIsNotTaken(@TempDir Path dir) throws Exception {
    Connection shared = db;
    lakeNumber++;
    try {
      onNodeIn(dir.resolve("live"), this::fill);
      copyFolder(dir.resolve("live"), dir.resolve("image"));
      onNodeIn(
          dir.resolve("live"),
          () -> {
            run("INSERT INTO t VALUES (3)");
            assertThat(outcome()).isEmpty();
          });
      Files.move(dir.resolve("live"), dir.resolve("lost"));
      Files.move(dir.resolve("image"), dir.resolve("live"));
      onNodeIn(
          dir.resolve("live"),
          () -> {
            run("INSERT INTO t VALUES (7), (8)");
            assertThat(outcome()).contains("but was given");
            assertThat(create("")).contains("no sink of this cluster");
          });
    } finally {
      db = shared;
    }
    assertThat(written()).containsExactly("1", "2", "3");
  }

  private interface Work {
    void run() throws SQLException;
  }

  private void onNodeIn(Path folder, Work work) throws Exception {
    try (EmbeddedNode own = EmbeddedNode.start(folder);
        Connection connection = own.connect(0)) {
      current = own;
      db = connection;
      work.run();
    }
  }

  private static void copyFolder(Path from, Path to) throws IOException {
    try (Stream<Path> all = Files.walk(from)) {
      for (Path path : all.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  /** Makes the sink anew, and returns why it has stopped, or nothing once it has caught up. */
  private String create(String options) throws SQLException {
    run("DROP SINK IF EXISTS s |" + lakes.sink("s", "t", "lake" + lakeNumber, options));
    return outcome();
  }

  private String outcome() throws SQLException {
    long watermark = number(db, "SELECT watermark()");
    String query = "SELECT last_error FROM sys.sinks WHERE state = 'stopped'";
    for (int tries = 0; ; tries++) {
      List<String> stop = rows(db, query);
      if (!stop.isEmpty()) {
        return stop.getFirst();
      } else if (hasReached(watermark)) {
        return "";
      }
      assertThat(tries).as("%s", rows(db, "TABLE sys.sinks")).isLessThan(2400);
      Pause.millis(50);
    }
  }

  /** A sink that has yet to look at its target may have any position, but not the target's id. */
  private boolean hasReached(long watermark) {
    return current.ledger().state().sinks().values().stream()
        .allMatch(sink -> sink.position() >= watermark && !sink.progress().targetId().isEmpty());
  }

  private List<String> written() throws IOException {
    String last = lakes.read("lake" + lakeNumber).getLast();
    return Splitter.on(';').splitToStream(last).skip(1).toList();
  }

  /** Each part between bars is a transaction. */
  private void run(String script) throws SQLException {
    for (String transaction : Splitter.on('|').split(script)) {
      execute(db, transaction);
    }
  }
}
