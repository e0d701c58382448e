package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** Columns are widened, dropped and given defaults under rows, views and open transactions. */
class ChangedColumnsTest {
  private static final String WIDEN =
      "ALTER TABLE t ALTER ref TYPE varchar(20), ALTER n TYPE bigint, ALTER amount TYPE numeric(30,2)";
  private static final String WIDE_ROW =
      "INSERT INTO t (id, ref, n, amount) VALUES (-1, 'a longer text', 1e12, -1e25)";

  @TempDir static Path folder;
  private static EmbeddedNode node;
  private Connection db;
  private Connection other;

  @BeforeAll
  static void start() throws Exception {
    node = EmbeddedNode.start(folder, "extent.rows=1000", "learn.leastRows=1");
  }

  @AfterAll
  static void stop() throws Exception {
    node.close();
  }

  @BeforeEach
  void fill() throws SQLException {
    db = node.connect(0);
    other = node.connect(0);
    execute(other, "SET winnow.fresh = on");
    execute(
        db,
        """
        CREATE TABLE t (note text, ref varchar(3) NOT NULL, id int PRIMARY KEY, n int,
          amount numeric(18,2), code char(2));
        INSERT INTO t VALUES ('first', 'a', 1, 7, 1.50, 'x'), (NULL, 'b', 2, NULL, -2.25, NULL)""");
  }

  @AfterEach
  void leave() throws SQLException {
    other.close();
    execute(db, "ROLLBACK; RESET winnow.as_of; DROP TABLE IF EXISTS t, same CASCADE");
    db.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER id TYPE bigint | 0A000 | key column "id"
          DROP id | 0A000 | key column "id"
          ALTER id SET DEFAULT 1 | 0A000 | key column "id"
          ALTER id DROP NOT NULL | 42P16 | primary key
          ALTER ref TYPE varchar(2) | 0A000 | to character varying(2)
          ALTER note TYPE varchar(99) | 0A000 | from text
          ALTER n TYPE smallint | 0A000 | to smallint
          ALTER n TYPE text | 0A000 | to text
          ALTER amount TYPE numeric(20,4) | 0A000 | scale
          ALTER amount TYPE numeric(39,2) | 0A000 | numeric(39,2)
          ALTER code TYPE char(3) | 0A000 | padded
          ALTER n TYPE bigint USING n + 1 | 0A000 | USING
          ALTER n SET NOT NULL | 0A000 | SET NOT NULL
          ALTER n SET DEFAULT 1 + 1 | 0A000 | no constant
          ALTER note SET DEFAULT now() | 0A000 | no constant
          ALTER n SET DEFAULT 'x' | 22P02 | integer
          ALTER ref SET DEFAULT 'long' | 22001 | too long
          ALTER n SET STATISTICS 5 | 0A000 | STATISTICS
          ADD book text DEFAULT 'main' | 0A000 | ADD COLUMN with a DEFAULT
          DROP CONSTRAINT t_pkey | 0A000 | CONSTRAINT
          DROP note, DROP note | 42703 | "note"
          DROP _seq | 42703 | "_seq"
          """)
  void anythingElseIsRefusedByName(String change, String state, String words) throws SQLException {
    assertRefused("ALTER TABLE t " + change, state, words);
    assertThat(rows(db, "SELECT * FROM t WHERE id = 1")).containsExactly("first|a|1|7|1.50|x ");
  }

  private void assertRefused(String sql, String state, String words) {
    assertThatThrownBy(() -> execute(db, sql))
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(state));
  }

  @Test
  void aWidenedTableAnswersAsOneThatAlwaysHadItsTypes() throws SQLException {
    String series =
        "INSERT INTO t (id, ref, n, amount) SELECT i, i %% 50, i %% 7, (i %% 40 - 9) * 1.25"
            + " FROM generate_series(%d, %d) i";
    execute(db, "CREATE INDEX ON t (amount); CREATE INDEX ON t (ref, n)");
    execute(db, series.formatted(3, 5_300));
    execute(db, WIDEN);
    execute(db, WIDE_ROW + "; " + series.formatted(5_000, 8_200));
    execute(db, "CREATE TABLE same (PRIMARY KEY (id)) AS SELECT * FROM t");
    List<String> queries =
        """
        SELECT count(amount), sum(amount), avg(amount), min(amount), max(amount), sum(n) FROM @
        SELECT amount, count(*), sum(n) FROM @ GROUP BY 1 ORDER BY 1
        SELECT ref, sum(amount), count(DISTINCT amount) FROM @ GROUP BY 1 ORDER BY 1
        SELECT count(*), sum(id) FROM @ WHERE amount = -2.50
        SELECT count(*), sum(amount) FROM @ WHERE amount IN (1.25, -1e25, 1e19, 10)
        SELECT count(*) FROM @ WHERE amount = 1e20
        SELECT count(*) FROM @ WHERE amount BETWEEN -3 AND 4
        SELECT id, amount FROM @ ORDER BY amount, id LIMIT 5
        SELECT id, n FROM @ WHERE ref = '7' ORDER BY n DESC, id LIMIT 3
        SELECT * FROM @ WHERE id = 2
        SELECT * FROM @ WHERE id IN (-1, 2, 4000, 8000) ORDER BY id
        SELECT count(*) FROM @ a JOIN @ b ON a.amount = b.amount WHERE b.id < 20"""
            .lines()
            .toList();
    // First from logs, and then from segments with their totals.
    for (int round = 0; round < 2; round++) {
      for (String query : queries) {
        assertThat(rows(db, query.replace("@", "t")))
            .as(query)
            .isEqualTo(rows(db, query.replace("@", "same")));
      }
      await(
          "SELECT sum(raw_rows) > 8000 FROM sys.extents WHERE table_name = 't' AND state = 'frozen'");
      execute(db, "SET winnow.cache = off");
    }
    assertThat(rows(db, "SELECT count(*), bool_or(_differs) FROM excluded.t"))
        .containsExactly("301|f");
  }

  private void await(String condition) throws SQLException {
    for (int tries = 0; !rows(db, condition).equals(List.of("t")); tries++) {
      assertThat(tries).as(condition).isLessThan(400);
      Pause.millis(50);
    }
  }

  @Test
  void thePastHasTheColumnsAndTypesOfItsTime() throws SQLException {
    execute(db, "CREATE VIEW v AS SELECT id, n + 1 AS n FROM t");
    List<String> queries =
        List.of(
            "SELECT * FROM t ORDER BY id",
            "SELECT * FROM raw.t WHERE id = 1",
            "SELECT id, ref, note, amount FROM t GROUP BY id ORDER BY id",
            "SELECT n * 2147483647 FROM t",
            "SELECT pg_typeof(n), pg_typeof(n + 1) FROM v",
            "SELECT a.n, b.note FROM t a FULL JOIN t b USING (n) ORDER BY 1, 2",
            "SELECT count(*) FROM t a NATURAL JOIN t b");
    List<Long> watermarks = new ArrayList<>();
    List<List<String>> answers = new ArrayList<>();
    for (String change :
        List.of(
            WIDEN,
            WIDE_ROW,
            "ALTER TABLE t DROP note",
            "ALTER TABLE t ADD note int",
            "INSERT INTO t (id, ref, note) VALUES (5, 'e', 5)",
            "ALTER TABLE t ALTER note TYPE bigint")) {
      watermarks.add(number(db, "SELECT watermark()"));
      answers.add(queries.stream().map(this::answer).toList());
      execute(db, change);
    }
    assertThat(answers.get(0).get(3)).isEqualTo("22003");
    for (int at = 0; at < watermarks.size(); at++) {
      execute(db, "SET winnow.as_of = " + watermarks.get(at));
      for (int query = 0; query < queries.size(); query++) {
        String then = answers.get(at).get(query);
        // A name that was unknown then resolves as it does today.
        if (!then.equals("42703")) {
          assertThat(answer(queries.get(query))).as("%d of %d", query, at).isEqualTo(then);
        }
      }
    }
  }

  private String answer(String query) {
    try {
      return rows(db, query).toString();
    } catch (SQLException refusal) {
      return refusal.getSQLState();
    }
  }

  @Test
  void aResendIsComparedInTheColumnsOfItsOwnTime() throws SQLException {
    execute(db, "INSERT INTO t VALUES (NULL, 'a', 1, 7, 1.50, 'x')");
    execute(db, WIDEN);
    execute(db, "INSERT INTO t VALUES ('first', 'a', 1, 7, 1.50, 'x')");
    execute(
        db, "BEGIN; ALTER TABLE t DROP note; INSERT INTO t VALUES ('a', 1, 7, 1.5, 'x'); COMMIT");
    execute(db, "INSERT INTO t VALUES ('a', 1, 7, 1.5, 'x'), ('a', 1, 7, 1.51, 'x')");
    assertThat(rows(db, "SELECT _differs FROM excluded.t ORDER BY _seq"))
        .containsExactly("t", "f", "f", "f", "t");
    assertThat(number(db, "SELECT count(*) FROM excluded.t WHERE _differs")).isEqualTo(2);
  }

  /** At no watermark has the table both the resend and the column. */
  @Test
  void aResendIsNotComparedInAColumnThatItsOwnTransactionDrops() throws SQLException {
    execute(
        db,
        """
        BEGIN; INSERT INTO t VALUES ('other', 'a', 1, 7, 1.5, 'x'), ('first', 'a', 1, 8, 1.5, 'x');
        ALTER TABLE t DROP note; COMMIT""");
    assertThat(rows(db, "SELECT _differs FROM excluded.t ORDER BY _seq")).containsExactly("f", "t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE t", "INSERT INTO t VALUES ('third', 'c', 3, 3, 3, 'c')"})
  void aTransactionsValuesDoNotMoveIntoOtherColumns(String first) throws Exception {
    execute(db, "BEGIN; " + first + "; SAVEPOINT early");
    execute(other, "ALTER TABLE t DROP n, ADD extra text");

    for (String rows : List.of("VALUES ('', 'd', 4, 40, 4, 'd')", "SELECT '', 'd', 4, 40")) {
      assertRefused("INSERT INTO t " + rows, "40001", "\"n\"");
      execute(db, "ROLLBACK TO early");
    }
    CopyManager copies = db.unwrap(PGConnection.class).getCopyAPI();
    assertThatThrownBy(
            () -> copies.copyIn("COPY t FROM STDIN CSV", new StringReader("n,d,4,40,4,d\n")))
        .hasMessageContaining("has been dropped");
    execute(db, "ROLLBACK TO early; INSERT INTO t (ref, id, amount) VALUES ('d', 4, 4); COMMIT");

    execute(db, "BEGIN; " + first.replace("3, 3, 3", "3, 3") + "; ALTER TABLE t DROP note");
    execute(db, "INSERT INTO t VALUES ('e', 5, 5); COMMIT");
    assertThat(rows(db, "SELECT amount FROM t WHERE id > 3 ORDER BY id"))
        .containsExactly("4.00", "5.00");
  }

  @Test
  void norDoTheyInATableThatHasTakenTheName() throws SQLException {
    String swap =
        "CREATE TABLE same (PRIMARY KEY (id)) AS SELECT %s FROM t; ALTER TABLE t RENAME TO %s; ALTER TABLE same RENAME TO t";
    execute(db, "BEGIN; TABLE t");
    execute(other, swap.formatted("*, 0 AS tax", "first"));
    execute(db, "INSERT INTO t VALUES ('third', 'c', 3, 3, 3); COMMIT");

    execute(db, "BEGIN; TABLE t; SAVEPOINT early");
    execute(other, swap.formatted("note, ref, id, amount, tax", "second"));
    assertRefused("INSERT INTO t VALUES ('', 'd', 4, 40, 4)", "40001", "replaced");
    execute(db, "ROLLBACK TO early; INSERT INTO t (id, amount) VALUES (4, 4); COMMIT");

    assertThat(rows(db, "SELECT amount FROM t WHERE id > 2 ORDER BY id"))
        .containsExactly("3.00", "4.00");
    execute(db, "DROP TABLE first, second");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE ref = code",
        "WHERE ref = 'a'::char(2)",
        "JOIN (SELECT code AS other FROM t) x ON ref = other"
      })
  void aVarcharThatAViewComparesWithACharDoesNotBecomeText(String test) throws SQLException {
    execute(db, "CREATE VIEW v AS SELECT id FROM t " + test);
    assertRefused("ALTER TABLE t ALTER ref TYPE text", "0A000", "could give other answers");
    execute(db, "ALTER TABLE t ALTER ref TYPE varchar(20)");
  }

  @Test
  void norDoTheyBeforeTheClustersFirstRow(@TempDir Path dir) throws Exception {
    try (EmbeddedNode empty = EmbeddedNode.start(dir);
        Connection block = empty.connect(0);
        Connection admin = empty.connect(0)) {
      execute(admin, "CREATE TABLE t (id int PRIMARY KEY, fee int, amount int)");
      execute(block, "BEGIN; TABLE t");
      execute(admin, "ALTER TABLE t DROP fee, ADD tax int");

      assertThatThrownBy(() -> execute(block, "INSERT INTO t VALUES (1, 2, 300)"))
          .hasMessageContaining("has been dropped");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(n) / 2 AS x FROM t",
        "SELECT id FROM t GROUP BY id HAVING sum(n) / 2 > 3",
        "SELECT (100 / sum(n) OVER ())::text AS x FROM t",
        "SELECT sqrt(sum(n)) AS x FROM t",
        "SELECT total / 2 AS x FROM totals",
        "SELECT n << 30 AS x FROM t",
        "SELECT to_hex(-n) AS x FROM t"
      })
  void noColumnIsWidenedUnderAViewWhoseAnswerCouldChange(String query) throws SQLException {
    execute(db, "CREATE VIEW totals AS SELECT sum(n) AS total FROM t; CREATE VIEW v AS " + query);
    assertRefused(WIDEN, "0A000", "view \"v\" could give other answers");
  }

  @Test
  void ordinaryViewsAnswerAlikeOverWiderColumns() throws SQLException {
    List<String> outputs =
        """
        sum(n) + 1, sum(n) * 2 - min(n), coalesce(sum(n), 0), abs(sum(n)), sum(n) % 4, -sum(n)
        sum(n / 2), max(n) / 2, sum(n)::bigint / 2, sum(n) / 2.0, sum(n)::numeric / count(*)
        avg(n), round(avg(n), 2), round(100.0 * sum(n) / nullif(sum(id), 0), 1), sum(n)::float8 / 3
        sum(amount) / 3, avg(amount), round(sum(amount * n), 1), stddev(amount), sum(amount) / sum(n)
        max(length(ref)), max(upper(ref) || n), to_char(sum(n), '999'), greatest(sum(n), 3)
        CASE WHEN sum(n) > 3 THEN sum(n) END, count(*) FILTER (WHERE n % 2 = 1), sum(n) * 0.5::real"""
            .lines()
            .map(line -> "SELECT concat_ws('|', " + line + ") AS x FROM t")
            .toList();
    execute(db, "CREATE VIEW v AS " + String.join(" UNION ALL ", outputs));
    List<String> before = rows(db, "TABLE v");
    execute(db, WIDEN);
    assertThat(rows(db, "TABLE v")).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void anOpenTransactionsRowsOutliveTheChange() throws SQLException {
    execute(other, "BEGIN; INSERT INTO t VALUES ('third', 'c', 3, 3, -3.33, 'c')");
    execute(other, "INSERT INTO t SELECT 'n', 'd', i, i, i FROM generate_series(10, 99999) i");
    execute(db, WIDEN + ", DROP note, ALTER ref DROP NOT NULL");
    execute(other, WIDE_ROW + "; COMMIT");
    assertThat(rows(other, "SELECT count(*), sum(amount) FROM t WHERE id > 2"))
        .containsExactly("99991|4999949951.67");
    assertThat(rows(other, "SELECT * FROM t WHERE id = -1"))
        .containsExactly("a longer text|-1|1000000000000|-10000000000000000000000000.00|");
  }

  @Test
  void aLargeTransactionOfOldRowsOutlivesTheChange() throws SQLException {
    execute(
        other,
        "BEGIN; INSERT INTO t SELECT repeat('n', 300), 'd', i, i, i FROM generate_series(10, 99999) i");
    execute(db, WIDEN);
    execute(other, WIDE_ROW + "; COMMIT");
    assertThat(rows(other, "SELECT count(*), sum(amount) FROM t WHERE id > 2"))
        .containsExactly("99990|4999949955.00");
  }

  @Test
  void feedsThatKnowTheOldTypesGoOn() throws Exception {
    CopyManager copies = db.unwrap(PGConnection.class).getCopyAPI();
    ByteArrayOutputStream binary = new ByteArrayOutputStream();
    copies.copyOut("COPY (SELECT id + 2, ref, n, amount FROM t) TO STDOUT (FORMAT binary)", binary);
    try (PreparedStatement insert =
        db.prepareStatement("INSERT INTO t (id, ref, n) VALUES (?, 'p', ?)")) {
      for (int id = 10; id < 30; id++) {
        if (id == 20) {
          execute(other, WIDEN + ", DROP note");
        }
        insert.setInt(1, id);
        insert.setInt(2, -id);
        insert.execute();
      }
    }
    copies.copyIn(
        "COPY t (id, ref, n, amount) FROM STDIN (FORMAT binary)",
        new ByteArrayInputStream(binary.toByteArray()));
    assertThat(rows(db, "SELECT count(*), sum(n), sum(amount) FROM t"))
        .containsExactly("24|-376|-1.50");
  }

  @Test
  void aDefaultFillsWhatAStatementLeavesOut() throws Exception {
    execute(db, "ALTER TABLE t ALTER ref SET DEFAULT 'd''s', ALTER amount SET DEFAULT -1.005");
    execute(db, "INSERT INTO t (id) VALUES (3)");
    execute(db, "INSERT INTO t VALUES ('n', DEFAULT, 4)");
    execute(db, "INSERT INTO t (id, amount) VALUES (5, NULL), (6, DEFAULT)");
    execute(db, "INSERT INTO t (id) SELECT 7");
    db.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY t (id, ref) FROM STDIN", new StringReader("8\tc\n"));
    execute(db, "ALTER TABLE t ALTER amount DROP DEFAULT; INSERT INTO t (id) VALUES (9)");
    assertThat(rows(db, "SELECT ref || ' ' || coalesce(amount::text, '-') FROM t ORDER BY id"))
        .containsExactly(
            "a 1.50",
            "b -2.25",
            "d's -1.01",
            "d's -1.01",
            "d's -",
            "d's -1.01",
            "d's -1.01",
            "c -1.01",
            "d's -");
    assertRefused("INSERT INTO t (id, ref) VALUES (10, NULL)", "23502", "ref");
    assertRefused("CREATE TABLE same (id int DEFAULT 1 PRIMARY KEY)", "0A000", "key column");
  }

  @Test
  void listingsLackADroppedColumn() throws SQLException {
    execute(db, "CREATE INDEX gone ON t (note); CREATE INDEX kept ON t (n)");
    execute(db, WIDEN + ", DROP note, DROP code, ALTER ref SET DEFAULT 'x', ALTER n SET DEFAULT 3");
    assertThat(
            rows(
                db,
                "SELECT ordinal_position, column_name, column_default FROM information_schema.columns"
                    + " WHERE table_name = 't' AND table_schema = 'public' ORDER BY 1"))
        .containsExactly("1|ref|'x'::character varying", "2|id|", "3|n|3", "4|amount|");
    assertThat(rows(db, "SELECT indkey FROM pg_index WHERE indrelid = 't'::regclass ORDER BY 1"))
        .containsExactly("2", "3");
  }

  @Test
  void viewsFollowAWiderColumnAndKeepOneThatTheyRead() throws SQLException {
    execute(
        db,
        """
        CREATE VIEW v AS SELECT id, n, ref FROM (SELECT * FROM t) whole;
        CREATE VIEW w AS SELECT n + 1 AS more FROM v;
        CREATE VIEW cut AS SELECT left(ref, n) FROM t""");
    assertRefused(WIDEN, "0A000", "view \"cut\" would no longer work");
    execute(db, "DROP VIEW cut; " + WIDEN + ", DROP note");
    execute(db, WIDE_ROW);
    assertThat(rows(db, "SELECT max(more) FROM w")).containsExactly("1000000000001");
    assertThat(rows(db, "SELECT data_type FROM information_schema.columns WHERE table_name = 'w'"))
        .containsExactly("bigint");
    String shown = rows(db, "SELECT definition FROM sys.views WHERE name = 'v'").getFirst();
    assertThat(rows(db, shown)).containsExactlyInAnyOrderElementsOf(rows(db, "TABLE v"));

    execute(db, "CREATE VIEW later AS SELECT * FROM t");
    assertThat(rows(db, "SELECT * FROM later WHERE id = 1")).containsExactly("a|1|7|1.50|x ");
    assertRefused("ALTER TABLE t DROP n", "2BP01", "depends on it");
    execute(db, "CREATE VIEW stays AS SELECT id FROM t; ALTER TABLE t DROP n CASCADE");
    assertThat(rows(db, "SELECT name FROM sys.views")).containsExactly("stays");
  }

  @Test
  void projectionsAreMadeAgainWithTheNewTypes() throws SQLException {
    String declared = "SELECT ref, count(ref), sum(n), max(amount) FROM t GROUP BY 1";
    String learnt = "SELECT sum(amount) FROM t WHERE n = 1e12::bigint";
    execute(db, "CREATE MATERIALIZED VIEW m AS " + declared);
    awaitKept("SELECT sum(amount) FROM t WHERE n = 7");
    execute(db, WIDEN + ", ALTER ref DROP NOT NULL");
    execute(db, WIDE_ROW + ", (-2, NULL, 1, 1)");
    awaitKept(declared);
    awaitKept(learnt);
    assertThat(rows(db, learnt)).containsExactly("-10000000000000000000000000.00");
    assertThat(rows(db, "TABLE m"))
        .containsExactlyInAnyOrder(
            "a|1|7|1.50",
            "b|1||-2.25",
            "|0|1|1.00",
            "a longer text|1|1000000000000|-10000000000000000000000000.00");
  }

  private void awaitKept(String query) throws SQLException {
    for (int tries = 0; !KeptViews.answer(db, query); tries++) {
      assertThat(tries).as("no keeper answers %s", query).isLessThan(400);
      rows(db, query);
      Pause.millis(50);
    }
  }
}
