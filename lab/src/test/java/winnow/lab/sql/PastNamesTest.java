package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.node.EmbeddedNode;

/**
 * A watermark never gives a second answer. Each test has its own names, in place of the @. In a
 * list of changes, a slash ends a transaction.
 */
class PastNamesTest {
  private static final AtomicInteger TESTS = new AtomicInteger();

  @TempDir static Path folder;
  private static EmbeddedNode node;
  private static Connection db;
  private final String suffix = "_" + TESTS.incrementAndGet();
  private Connection past;
  private Connection block;

  @BeforeAll
  static void start() throws Exception {
    node = EmbeddedNode.start(folder);
    db = node.connect(0);
    // Tables here take names from under views on purpose.
    execute(db, "SET winnow.check_copies = off");
  }

  @AfterAll
  static void stop() throws Exception {
    db.close();
    node.close();
  }

  @BeforeEach
  void fill() throws SQLException {
    change(
        """
        CREATE TABLE t@ (id int PRIMARY KEY, net int, fee int); INSERT INTO t@ VALUES (1, 7, 2);
        CREATE TABLE s@ (id int PRIMARY KEY); INSERT INTO s@ VALUES (1);
        CREATE VIEW v@ AS SELECT id, 2 * net AS net FROM t@""");
    past = node.connect(0);
    block = node.connect(0);
    movePastToNow();
    execute(block, "BEGIN; SELECT watermark()");
  }

  @AfterEach
  void leave() throws SQLException {
    past.close();
    block.close();
  }

  private void movePastToNow() throws SQLException {
    execute(past, "SET winnow.as_of = " + number(db, "SELECT watermark()"));
  }

  private String own(String sql) {
    return sql.replace("@", suffix);
  }

  private void change(String changes) throws SQLException {
    for (String transaction : own(changes).split("/")) {
      execute(db, transaction);
    }
  }

  /** Its rows with commas between their values, or its SQLSTATE. */
  private String answer(Connection connection, String query) {
    try {
      return rows(connection, own(query)).toString().replace('|', ',');
    } catch (SQLException refusal) {
      return refusal.getSQLState();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) FROM t@ NATURAL JOIN s@ | ALTER TABLE s@ ADD fee int
          SELECT count(*) FROM t@ NATURAL JOIN s@ | ALTER TABLE s@ RENAME id TO fee
          TABLE t@ | ALTER TABLE t@ ADD more int
          TABLE raw.t@ | ALTER TABLE t@ ADD more int; INSERT INTO t@ VALUES (2, 1, 1, 1)
          SELECT b FROM raw.s@ x (a, b) | ALTER TABLE s@ ADD more int
          SELECT fee FROM t@, s@ | ALTER TABLE s@ ADD fee int
          SELECT id FROM t@ WHERE EXISTS (SELECT FROM s@ WHERE fee = 2) | ALTER TABLE s@ ADD fee int
          SELECT g AS more, count(*) FROM s@, generate_series(1, 2) g GROUP BY more ORDER BY 1 | ALTER TABLE s@ ADD more int
          SELECT sum(net) FROM t@ | ALTER TABLE t@ RENAME net TO gross
          SELECT net FROM t@ WHERE id = 1 | ALTER TABLE t@ RENAME id TO k / ALTER TABLE t@ RENAME k TO j
          SELECT t@.net FROM t@ JOIN s@ USING (id) | ALTER TABLE t@ RENAME TO u@ / ALTER TABLE u@ RENAME id TO k
          TABLE v@ | ALTER VIEW v@ RENAME TO w@ / ALTER TABLE t@ RENAME TO u@ / ALTER TABLE u@ RENAME net TO gross
          TABLE v@ | ALTER TABLE t@ RENAME net TO gross; ALTER TABLE t@ RENAME fee TO net
          TABLE v@ | CREATE OR REPLACE VIEW v@ AS SELECT id, 2 * net AS net FROM t@
          """)
  void aRecordedQueryKeepsItsAnswer(String query, String changes) throws SQLException {
    String first = answer(past, query);
    assertThat(first).matches("\\[.+]");

    change(changes);

    assertThat(answer(past, query)).isEqualTo(first);
    assertThat(answer(block, query)).isEqualTo(first);
    movePastToNow();
    assertThat(answer(past, query)).isEqualTo(answer(db, query));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t@ | [7]   | []   | ALTER TABLE t@ RENAME net TO gross / ALTER TABLE t@ ADD net int
          t@ | [7]   | [2]  | ALTER TABLE t@ RENAME net TO gross; ALTER TABLE t@ RENAME fee TO net
          v@ | [14]  | [7]  | ALTER VIEW v@ RENAME TO w@ / ALTER TABLE t@ RENAME TO v@
          t@ | [7]   | [14] | ALTER TABLE t@ RENAME TO u@ / CREATE VIEW t@ AS TABLE v@
          t@ | [7]   | [14] | ALTER TABLE t@ RENAME TO u@; ALTER VIEW v@ RENAME TO t@
          t@ | [7]   | [3]  | ALTER TABLE t@ RENAME TO u@; CREATE TABLE t@ (net int PRIMARY KEY); INSERT INTO t@ VALUES (3)
          t@ | 22023 | []   | ALTER TABLE t@ RENAME TO u@; CREATE TABLE t@ (net int PRIMARY KEY) / DROP TABLE u@ CASCADE
          v@ | 22023 | []   | DROP VIEW v@ / CREATE TABLE v@ (id int PRIMARY KEY, net int)
          v@ | 22023 | [2]  | DROP VIEW v@; CREATE VIEW v@ AS SELECT fee AS net FROM t@
          v@ | 22023 | [2]  | CREATE OR REPLACE VIEW v@ AS SELECT id, fee AS net FROM t@
          o@ | 22023 | [2]  | CREATE VIEW o@ AS TABLE v@ / CREATE OR REPLACE VIEW v@ AS SELECT id, fee AS net FROM t@
          o@ | 22023 | [2]  | CREATE VIEW o@ AS TABLE v@ / CREATE OR REPLACE VIEW v@ AS SELECT id, fee AS net FROM t@ / ALTER VIEW v@ RENAME TO w@
          o@ | 22023 | [7]  | INSERT INTO s@ VALUES (2) / CREATE VIEW o@ AS TABLE v@ / ALTER VIEW o@ RENAME TO p@ / CREATE VIEW o@ AS TABLE t@
          u@ | 22023 | [8]  | INSERT INTO t@ VALUES (2, 1, 1); ALTER TABLE t@ RENAME TO u@
          x@ | 22023 | [7]  | CREATE TABLE u@ (PRIMARY KEY (id)) AS TABLE t@ / ALTER TABLE u@ RENAME TO x@
          s@ | 22023 | []   | ALTER TABLE s@ RENAME id TO net / ALTER TABLE s@ RENAME net TO k / ALTER TABLE s@ ADD net int
          """)
  void aNameThatNowMeansSomethingElseHasItsOldAnswerOrNone(
      String name, String then, String now, String changes) throws SQLException {
    String query = "SELECT sum(net) FROM " + name;

    change(changes);

    assertThat(answer(past, query)).isEqualTo(then);
    assertThat(answer(block, query)).isEqualTo("40001");
    movePastToNow();
    assertThat(answer(past, query)).isEqualTo(now);
  }

  @Test
  void aNameThatWasUnknownMeansWhatItDoesToday() throws SQLException {
    change(
        """
        ALTER TABLE t@ RENAME fee TO cost; ALTER TABLE t@ ADD note text; ALTER TABLE s@ ADD net int /
        CREATE VIEW fresh@ AS SELECT cost FROM t@; ALTER VIEW v@ RENAME TO w@ /
        CREATE TABLE e@ (id int PRIMARY KEY) / INSERT INTO e@ VALUES (1)""");

    for (Connection reader : List.of(past, block)) {
      assertThat(answer(reader, "SELECT t@.cost, note, w@.net, fresh@.* FROM t@, w@, fresh@"))
          .isEqualTo("[2,,14,2]");
      assertThat(answer(reader, "SELECT cost, (SELECT net FROM s@) FROM t@")).isEqualTo("[2,7]");
      assertThat(answer(reader, "SELECT id FROM t@ JOIN fresh@ USING (cost)")).isEqualTo("[1]");
      assertThat(answer(reader, "SELECT count(*) FROM e@")).isEqualTo("[0]");
    }
  }

  @Test
  void aLaterNameIsNeverTakenOverByAStillLaterOne() throws SQLException {
    String query = "SELECT (SELECT cost FROM s@) FROM t@";
    change("ALTER TABLE t@ RENAME fee TO cost");
    assertThat(answer(past, query)).isEqualTo("[2]");

    change("ALTER TABLE s@ ADD cost int");

    assertThat(answer(past, query)).isEqualTo("22023");
  }

  @Test
  void aNameThatWasFreeAtTheWatermarkMayBeGivenAgain() throws SQLException {
    change("DROP VIEW v@ / INSERT INTO s@ VALUES (2)");
    movePastToNow();

    change("CREATE VIEW v@ AS SELECT fee FROM t@");

    assertThat(answer(past, "TABLE v@")).isEqualTo("[2]");
  }

  @Test
  void onePreparedStatementServesThePastAndThePresent() throws SQLException {
    try (PreparedStatement query = past.prepareStatement(own("SELECT sum(net) FROM t@"))) {
      String then = "SET winnow.as_of = " + number(past, "SELECT watermark()");
      change("ALTER TABLE t@ RENAME net TO gross; ALTER TABLE t@ RENAME fee TO net");
      for (int run = 0; run < 16; run++) {
        execute(past, run % 2 == 0 ? then : "RESET winnow.as_of");
        try (ResultSet sum = query.executeQuery()) {
          assertThat(sum.next() ? sum.getInt(1) : 0).isEqualTo(run % 2 == 0 ? 7 : 2);
        }
      }
    }
  }

  @Test
  void aTransactionsOwnChangesHoldAtItsWatermarkButNotInThePast() throws SQLException {
    String swap = own("ALTER TABLE t@ RENAME net TO gross; ALTER TABLE t@ RENAME fee TO net");
    change("ALTER TABLE s@ ADD fee int");

    execute(block, swap);
    execute(past, "BEGIN;" + swap);

    assertThat(answer(block, "SELECT net, s@.* FROM t@, s@")).isEqualTo("[2,1]");
    assertThat(answer(past, "SELECT net, s@.* FROM t@, s@")).isEqualTo("[7,1]");
  }

  @Test
  void thePastIsReadWithTodaysRightsOnWhatTheNameThenMeant() throws SQLException {
    change("CREATE ROLE r@ / ALTER TABLE s@ RENAME TO old@; CREATE TABLE s@ (k int PRIMARY KEY)");
    String url = "jdbc:postgresql://" + node.endpoints().hosts().getFirst() + "/winnow?user=r@";
    try (Connection role = DriverManager.getConnection(own(url))) {
      execute(role, "SET winnow.as_of = " + number(past, "SELECT watermark()"));

      change("GRANT SELECT ON s@ TO r@");
      refused("42501", role, own("TABLE s@"));
      change("GRANT SELECT ON old@ TO r@");
      assertThat(answer(role, "TABLE s@")).isEqualTo("[1]");
      change("REVOKE SELECT ON old@ FROM r@");
      refused("42501", role, own("TABLE s@"));
    }
  }

  @Test
  void aFollowerCanTellThatItsTableWasReplaced() throws SQLException {
    String replaced = "SELECT named_since > watermark() FROM sys.tables WHERE name = 's@'";
    change("ALTER TABLE s@ ADD more int / INSERT INTO s@ VALUES (2)");
    assertThat(answer(past, replaced)).isEqualTo("[f]");

    change("ALTER TABLE s@ RENAME TO old@; CREATE TABLE s@ (k int PRIMARY KEY)");

    assertThat(answer(past, replaced)).isEqualTo("[t]");
  }

  /** Few names, so that they are given again and again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noChangesGiveAWatermarkASecondAnswer(long seed) throws SQLException {
    List<String> changes =
        List.of(
            "ALTER TABLE # RENAME TO #",
            "ALTER TABLE # RENAME ~ TO ~",
            "ALTER TABLE # RENAME ~ TO ~",
            "ALTER TABLE # ADD ~ int",
            "CREATE TABLE # (~ int PRIMARY KEY)",
            "CREATE OR REPLACE VIEW # AS TABLE #",
            "DROP VIEW #",
            "INSERT INTO # SELECT watermark()");
    List<String> forms =
        List.of(
            "TABLE #",
            "SELECT ~ FROM #",
            "SELECT (SELECT ~ FROM # ORDER BY 1 LIMIT 1) FROM # o",
            "SELECT * FROM # a NATURAL JOIN # b");
    Random random = new Random(seed);
    List<String> queries =
        Stream.generate(() -> draw(forms, random) + " ORDER BY 1").distinct().limit(16).toList();
    Set<Long> watermarks = new TreeSet<>();
    Map<String, List<String>> answers = new HashMap<>();
    for (int made = 0; made < 15; ) {
      long now = number(db, "SELECT watermark()");
      watermarks.add(now);
      compare(db, now, queries, answers);
      for (long watermark : watermarks) {
        execute(past, "SET winnow.as_of = " + watermark);
        compare(past, watermark, queries, answers);
      }
      for (int before = made; made == before; ) {
        try {
          change(draw(changes, random));
          made++;
        } catch (SQLException impossible) {
          assertThat(impossible.getSQLState()).matches("42...|2BP01");
        }
      }
    }
    assertThat(answers).hasSizeGreaterThan(40);
  }

  private void compare(
      Connection reader, long watermark, List<String> queries, Map<String, List<String>> answers) {
    for (String query : queries) {
      String question = query + " at " + watermark;
      try {
        List<String> found = rows(reader, own(query));
        assertThat(found)
            .as(question)
            .containsExactlyInAnyOrderElementsOf(answers.computeIfAbsent(question, _ -> found));
      } catch (SQLException refusal) {
        assertThat(refusal.getSQLState()).as(question).isIn("22023", "42P01", "42703");
      }
    }
  }

  private static String draw(List<String> forms, Random random) {
    List<String> relations = List.of("t@", "s@", "v@", "u@");
    List<String> columns = List.of("id", "net", "fee", "more");
    return Pattern.compile("[#~]")
        .matcher(forms.get(random.nextInt(forms.size())))
        .replaceAll(gap -> (gap.group().equals("#") ? relations : columns).get(random.nextInt(4)));
  }

  @Test
  void aLargeTransactionMayRenameOneColumnAndAddAnother() throws SQLException {
    String fill =
        "INSERT INTO t@ SELECT g, 1, 1, repeat('x', 1000) FROM generate_series(2, 20000) g";
    execute(db, own("ALTER TABLE t@ RENAME fee TO cost; ALTER TABLE t@ ADD note text;" + fill));
    assertThat(rows(db, own("SELECT sum(cost), count(note) FROM t@")))
        .containsExactly("20001|19999");
    execute(db, own("ALTER TABLE t@ ADD fee text;" + fill));
    assertThat(number(db, own("SELECT count(fee) FROM raw.t@"))).isZero();
    execute(db, own("ALTER TABLE t@ RENAME note TO memo; ALTER TABLE t@ ADD note text;" + fill));
    assertThat(rows(db, own("SELECT count(memo), count(note) FROM raw.t@")))
        .containsExactly("59997|0");
  }
}
