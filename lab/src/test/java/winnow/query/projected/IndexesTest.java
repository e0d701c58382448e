package winnow.query.projected;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;
import winnow.tools.backup.Commands;

/** An index narrows a scan to the segments that have a value, and changes no answer. */
class IndexesTest {
  private static final int SEGMENTS = 60;

  @TempDir Path dir;
  private EmbeddedNode node;
  private Connection db;
  private Connection plain;

  @BeforeEach
  void start() throws Exception {
    node = EmbeddedNode.start(dir.resolve("node"), "extent.rows=100");
    db = node.connect(0);
    plain = node.connect(0);
    execute(plain, "SET winnow.cache = off; SET winnow.fresh = on");
    execute(
        db,
        """
        CREATE TABLE fills (id int PRIMARY KEY, order_id bigint, account varchar(9), code char(6),
          price numeric(9,2), wide numeric(30,0), tag uuid, lot smallint, at timestamp)""");
    insert(0, SEGMENTS / 2);
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    plain.close();
    node.close();
  }

  /** Some times are late, tie or are missing. */
  private void insert(int firstSegment, int endSegment) throws SQLException {
    for (int segment = firstSegment; segment < endSegment; segment++) {
      execute(
          db,
          """
      INSERT INTO fills SELECT id, id / 2, 'A' || nullif(id %% 7, 0), ('c' || id %% 500)::char(6),
        (id %% 300) * 0.25, (id %% 300) * 1e20, md5((id %% 900)::text)::uuid, id %% 13,
        CASE WHEN id %% 211 = 1 THEN NULL WHEN id %% 53 = 0 THEN timestamp '2001-01-01'
          ELSE timestamp '2026-01-05' + (id / 9) * interval '1 second' END
      FROM generate_series(%d, %d) id"""
              .formatted(100 * segment, 100 * segment + 99));
    }
  }

  /** Half of the rows come after it is made. */
  private void index(String columns) throws SQLException {
    execute(db, "CREATE INDEX ON fills (" + columns + ")");
    awaitMade(db);
    insert(SEGMENTS / 2, SEGMENTS);
  }

  private static void awaitMade(Connection db) throws SQLException {
    for (int tries = 0; number(db, "SELECT count(*) FROM sys.projections WHERE NOT made") > 0; ) {
      assertThat(tries++).isLessThan(600);
      Pause.millis(50);
    }
  }

  /** Compares a query with its scan, and gives the number of segments that the index named. */
  private long segmentsOf(String sql) throws SQLException {
    assertThat(rows(db, sql)).as(sql).isEqualTo(rows(plain, sql));
    String plan = String.join("\n", rows(db, "EXPLAIN ANALYZE " + sql));
    assertThat(plan).as(sql).contains("Found through index");
    return Long.parseLong(plan.replaceAll("(?s).*Segments: (\\d+),.*", "$1"));
  }

  @Test
  void aLookUpReadsOnlyTheSegmentsThatHaveItsValues() throws SQLException {
    index("order_id");
    execute(db, "INSERT INTO fills (id, order_id) VALUES (7, 2900), (9000, 17)");

    assertThat(segmentsOf("SELECT * FROM fills WHERE order_id = 2900 ORDER BY id")).isOne();
    assertThat(segmentsOf("SELECT * FROM fills WHERE order_id IN (17, 2000) ORDER BY id"))
        .isEqualTo(3);
    assertThat(segmentsOf("SELECT sum(price) FROM fills WHERE order_id = 17 AND lot > 8"))
        .isEqualTo(2);
    assertThat(segmentsOf("SELECT * FROM fills WHERE order_id = -1")).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "account, 'A3'",
        "code, 'c77'",
        "price, 12.25",
        "wide, 700000000000000000000",
        "tag, md5('5')::uuid",
        "lot, 4",
        "at, '2001-01-01'"
      })
  void aColumnOfAnyExactTypeCanLead(String column, String value) throws SQLException {
    index(column);

    assertThat(segmentsOf("SELECT * FROM fills WHERE %s = %s ORDER BY id".formatted(column, value)))
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"at", "_seq", "lot"})
  void theFirstRowsOfAnyOrderAreThoseOfTheScan(String column) throws SQLException {
    index("account, " + column);
    Random random = new Random(1);
    for (String order : List.of("", "DESC", "NULLS FIRST", "DESC NULLS LAST")) {
      for (int limit : List.of(1, 2, 5, 14, 15, 40, 900, 3000)) {
        segmentsOf(
            "SELECT id, at FROM fills WHERE account %s ORDER BY %s %s, id %s LIMIT %d OFFSET %d"
                .formatted(
                    random.nextBoolean() ? "= 'A1'" : "IN ('A2', 'A5')",
                    column,
                    order,
                    random.nextBoolean() ? "ASC" : "DESC",
                    limit,
                    random.nextInt(3)));
      }
    }
  }

  @Test
  void theLatestRowsOfABusyValueComeFromFewSegments() throws SQLException {
    index("account, at");
    String rows = "SELECT id FROM fills WHERE account = 'A1' ";

    assertThat(segmentsOf(rows + "ORDER BY at DESC NULLS LAST, id LIMIT 3")).isLessThanOrEqualTo(3);
    assertThat(segmentsOf(rows + "AND at >= '2026-01-05 00:10:50' ORDER BY id")).isEqualTo(2);
    assertThat(segmentsOf(rows + "AND lot = 1 ORDER BY at DESC, id LIMIT 3")).isEqualTo(SEGMENTS);
  }

  @Test
  void itFollowsItsTableAndColumnThroughRenamesAndGoesWhenDropped() throws SQLException {
    index("order_id");
    execute(db, "ALTER TABLE fills RENAME order_id TO parent; ALTER TABLE fills RENAME TO deals");

    assertThat(segmentsOf("SELECT id FROM deals WHERE parent = 5 ORDER BY 1")).isOne();
    assertThat(rows(db, "SELECT indexdef FROM pg_indexes WHERE indexname = 'fills_order_id_idx'"))
        .containsExactly("CREATE INDEX fills_order_id_idx ON public.deals USING btree (parent)");
    assertThat(
            rows(
                db,
                "SELECT indisunique, indkey, indrelid::regclass FROM pg_index"
                    + " WHERE indexrelid = 'fills_order_id_idx'::regclass"))
        .containsExactly("f|2|deals");
    execute(db, "DROP INDEX fills_order_id_idx; DROP INDEX IF EXISTS fills_order_id_idx");
    assertThat(number(db, "SELECT count(*) FROM sys.projections")).isZero();
    execute(db, "CREATE INDEX i ON deals (lot); DROP TABLE deals");
    assertThat(number(db, "SELECT count(*) FROM pg_indexes")).isZero();
  }

  @Test
  void aRoleThatMayOnlyInsertSeesNothingOfIt() throws SQLException {
    index("order_id");
    execute(db, "CREATE ROLE venue; GRANT INSERT ON fills TO venue");

    assertThat(rows(db, "SELECT index_name FROM sys.projections"))
        .containsExactly("fills_order_id_idx");
    String url = "jdbc:postgresql://" + node.endpoints().hosts().getFirst() + "/winnow";
    try (Connection feed = DriverManager.getConnection(url, "venue", "")) {
      assertThat(rows(feed, "SELECT index_name FROM sys.projections")).isEmpty();
    }
  }

  @Test
  void aRestoredClusterMakesItAnew() throws Exception {
    index("order_id");
    String backup = dir.resolve("backup").toString();
    assertThat(Commands.run(node.endpoints(), "backup", backup)).endsWith("exit 0");

    try (EmbeddedNode restored = EmbeddedNode.start(dir.resolve("restored"));
        Connection there = restored.connect(0)) {
      assertThat(Commands.run(restored.endpoints(), "restore", backup)).endsWith("exit 0");
      awaitMade(there);

      String sql = "SELECT id FROM fills WHERE order_id = 2900 ORDER BY 1";
      assertThat(rows(there, sql)).containsExactly("5800", "5801");
      assertThat(rows(there, "EXPLAIN ANALYZE " + sql))
          .anyMatch(line -> line.contains("Found through index"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0A000 | CREATE UNIQUE INDEX ON fills (order_id)",
        "0A000 | CREATE INDEX ON fills (lower(account))",
        "0A000 | CREATE INDEX ON fills (order_id) WHERE lot > 0",
        "0A000 | CREATE INDEX ON fills USING gin (account)",
        "0A000 | CREATE INDEX ON fills (_seq)",
        "0A000 | CREATE INDEX ON fills (lot, account)",
        "54011 | CREATE INDEX ON fills (lot, lot)",
        "42703 | CREATE INDEX ON fills (missing)",
        "42P01 | CREATE INDEX ON missing (lot)",
        "42P07 | CREATE INDEX fills ON fills (lot)",
        "42P07 | CREATE INDEX i ON fills (lot); CREATE INDEX i ON fills (tag)",
        "42704 | DROP INDEX missing"
      })
  void whatCannotBeKeptIsRefused(String state, String sql) {
    assertThatThrownBy(() -> execute(db, sql))
        .isInstanceOfSatisfying(
            SQLException.class, refusal -> assertThat(refusal.getSQLState()).isEqualTo(state));
  }
}
