package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

class ExpiryTest {
  private static final String EXPIRED = "72000";
  private static final String TOTALS = "SELECT count(*), sum(amount), min(id) FROM t";

  @TempDir Path folder;
  private EmbeddedNode node;
  private Connection db;

  /** The watermark after ids 1 to 1,500. Then come 1,401 to 3,000, with another amount. */
  private long cut;

  private void start(String... settings) throws IOException, SQLException {
    node = EmbeddedNode.start(folder, settings);
    db = node.connect(0);
  }

  private void fill(String... settings) throws IOException, SQLException {
    start(settings);
    execute(db, "CREATE TABLE t (note text NOT NULL, id bigint PRIMARY KEY, amount bigint)");
    insert(1, 1500, 1);
    cut = number(db, "SELECT watermark()");
    insert(1401, 3000, 2);
  }

  private void insert(int first, int last, int amount) throws SQLException {
    for (int from = first; from <= last; from += 100) {
      execute(
          db,
          "INSERT INTO t SELECT md5(g::text), g, %d FROM generate_series(%d, %d) g"
              .formatted(amount, from, Math.min(last, from + 99)));
    }
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void everyKindOfReadLosesTheExpiredRowsAndTheirResendsStillLose() throws Exception {
    fill("extent.rows=400");
    String top = "SELECT id / 1000, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1";
    assertThat(rows(db, TOTALS)).containsExactly("3000|4500|1");
    assertThat(rows(db, top)).containsExactly("1|1000");
    assertThat(number(db, "SELECT count(*) FROM excluded.t WHERE _differs")).isEqualTo(100);
    execute(db, "CREATE VIEW sums AS SELECT sum(amount) FROM t");

    try (Statement expire = db.createStatement()) {
      expire.execute("ALTER TABLE t EXPIRE BEFORE " + cut);
      assertThat(expire.getWarnings().getMessage()).contains("1500 raw rows", "sums");
    }
    execute(db, "INSERT INTO t VALUES ('late', 7, 9), ('late', 2000, 9)");

    assertThat(rows(db, TOTALS)).containsExactly("1500|3000|1501");
    assertThat(rows(db, top)).containsExactly("2|1000");
    assertThat(rows(db, "SELECT id FROM t WHERE id = 7")).isEmpty();
    assertThat(rows(db, "SELECT id FROM t WHERE id IN (7, 1500, 1501)")).containsExactly("1501");
    assertThat(number(db, "SELECT count(*) FROM raw.t r JOIN t USING (id)")).isEqualTo(1501);
    assertThat(rows(db, "SELECT w.id FROM excluded.t e JOIN t w ON w._seq = e._winner_seq"))
        .containsExactly("2000");
    assertThat(rows(db, "SELECT _differs, count(*) FROM excluded.t GROUP BY 1 ORDER BY 1"))
        .containsExactly("t|1", "|101");
    assertThat(rows(db, "SELECT id FROM excluded.t WHERE _differs")).containsExactly("2000");
    assertThat(number(db, "SELECT count(*) FROM excluded.t WHERE _differs")).isEqualTo(1);
    assertThat(rows(db, "SELECT _winner_seq, _differs FROM excluded.t WHERE id = 7"))
        .containsExactly("6|");
    execute(db, "CREATE VIEW all_keys AS SELECT * FROM keys.t");
    assertThat(rows(db, "SELECT * FROM all_keys WHERE id = 7 AND NOT _excluded"))
        .containsExactly("7|6|f");
    assertThat(rows(db, "SELECT raw_rows, winners, floor, expired_rows FROM sys.tables"))
        .containsExactly("1602|1500|" + cut + "|1500");
    assertThat(rows(db, "SELECT statement FROM sys.changes"))
        .contains("ALTER TABLE t EXPIRE BEFORE " + cut);
  }

  @Test
  void keysStillLoseAfterTheIndexIsRebuiltFromStubs() throws Exception {
    String[] settings = {"extent.rows=400", "expiry.graceMillis=0", "store.volumeSegments=2"};
    fill(settings);
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
    awaitStubs(8);
    assertThat(Folders.bytes(folder.resolve("node-0/segments"))).isPositive().isLessThan(3100 * 4);
    stop();
    assertThat(folder.resolve("node-0/keys")).isNotEmptyDirectory();
    Folders.delete(folder.resolve("node-0/keys"));

    start(settings);
    insert(1, 3001, 5);
    assertThat(rows(db, TOTALS)).containsExactly("1|5|3001");
    assertThat(rows(db, "SELECT count(*), count(DISTINCT id) FROM keys.t"))
        .containsExactly("6101|3001");
  }

  @Test
  void anExpiredVersionStillSupersedesAndViewsFollowTheirQueries() throws Exception {
    String[] settings = {"extent.rows=100", "expiry.graceMillis=0"};
    String events = "INSERT INTO t SELECT g, %d, %1$d FROM generate_series(%d, %d) g";
    start(settings);
    execute(
        db,
        "CREATE TABLE t (id int, v int, amount int, PRIMARY KEY (id, v)) WITH (version_column = v)");
    execute(db, "CREATE MATERIALIZED VIEW every AS SELECT amount, count(*) FROM t GROUP BY 1");
    execute(
        db, "CREATE MATERIALIZED VIEW newest AS SELECT amount, count(*) FROM latest.t GROUP BY 1");
    execute(db, events.formatted(2, 1, 100));
    execute(db, events.formatted(2, 101, 150));
    cut = number(db, "SELECT watermark()");
    execute(db, events.formatted(3, 141, 200));
    assertThat(rows(db, "TABLE newest")).containsOnly("2|140", "3|60");
    assertThat(rows(db, "TABLE every")).containsOnly("2|150", "3|60");

    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    assertThat(rows(db, "TABLE newest")).containsExactly("3|60");
    awaitStubs(1);
    execute(db, events.formatted(1, 1, 10));
    execute(db, events.formatted(4, 91, 145));
    for (int life = 0; life < 2; life++) {
      assertThat(rows(db, "TABLE every")).containsOnly("1|10", "3|60", "4|55");
      assertThat(rows(db, "TABLE newest")).containsOnly("3|55", "4|55");
      assertThat(rows(db, "SELECT count(*), min(id) FROM latest.t")).containsExactly("110|91");
      assertThat(rows(db, "SELECT id FROM latest.t WHERE id IN (5, 50, 95)")).containsExactly("95");
      assertThat(rows(db, "SELECT id FROM latest.t WHERE id = 5")).isEmpty();
      stop();
      Folders.delete(folder.resolve("node-0/keys"));
      start(settings);
    }
  }

  @Test
  void earlierReadsAreWholeUntilTheRowsAreFreedAndThenRefused() throws Exception {
    fill("extent.rows=400", "expiry.graceMillis=3000");
    try (Connection block = node.connect(0);
        Connection past = node.connect(0)) {
      execute(block, "BEGIN");
      execute(past, "SET winnow.as_of = " + number(block, "SELECT watermark()"));
      List<String> whole = rows(past, TOTALS);
      long newer = number(past, "SELECT count(*) FROM t WHERE _seq >= " + cut);
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
      assertThat(rows(block, TOTALS + " WHERE amount > 0")).isEqualTo(whole);
      assertThat(rows(past, "SELECT amount FROM t WHERE id = 7")).containsExactly("1");
      execute(block, "DECLARE unread CURSOR FOR SELECT * FROM t");

      awaitStubs(3);
      refused(EXPIRED, past, TOTALS);
      refused(EXPIRED, past, "SELECT amount FROM t WHERE id = 7");
      refused(EXPIRED, block, "FETCH ALL FROM unread");
      assertThat(number(past, "SELECT count(*) FROM t WHERE _seq >= " + cut)).isEqualTo(newer);
    }
  }

  @Test
  void aHalfReadCursorEndsWholeOrWithARefusal() throws Exception {
    start("extent.rows=20000", "expiry.graceMillis=0", "expiry.holdMillis=1500");
    execute(db, "CREATE TABLE t (id bigint PRIMARY KEY, note text)");
    for (int from = 0; from < 400_000; from += 20_000) {
      execute(
          db,
          "INSERT INTO t SELECT g, repeat(md5(g::text), 4) FROM generate_series(%d, %d) g"
              .formatted(from, from + 19_999));
    }
    try (Connection reader = node.connect(0)) {
      execute(reader, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t");
      assertThat(rows(reader, "FETCH 10 FROM c")).hasSize(10);
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      awaitStubs(20);
      try {
        assertThat(rows(reader, "FETCH ALL FROM c")).hasSize(399_990);
      } catch (SQLException refusal) {
        assertThat(refusal.getSQLState()).isEqualTo(EXPIRED);
      }
    }
  }

  @Test
  void aHalfReadCursorKeepsKeysThatAreForgotten() throws Exception {
    start("extent.rows=20000", "expiry.graceMillis=0");
    execute(db, "CREATE TABLE t (day int, id text, PRIMARY KEY (day, id))");
    for (int from = 0; from < 400_000; from += 20_000) {
      execute(
          db,
          "INSERT INTO t SELECT 1, repeat(md5(g::text), 4) FROM generate_series(%d, %d) g"
              .formatted(from, from + 19_999));
    }
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
    try (Connection reader = node.connect(0)) {
      execute(reader, "SET winnow.fresh = on; BEGIN; DECLARE c CURSOR FOR TABLE keys.t");
      assertThat(rows(reader, "FETCH 10 FROM c")).hasSize(10);
      execute(db, "ALTER TABLE t CLOSE day BEFORE 2");
      await("SELECT forgotten_rows = 400000 FROM sys.tables");
      assertThat(rows(db, "TABLE keys.t")).isEmpty();
      Pause.millis(2000);

      assertThat(rows(reader, "FETCH ALL FROM c")).hasSize(399_990);
    }
    await("SELECT count(*) = 0 FROM sys.extents WHERE raw_rows > 0");
  }

  @Test
  void thePastOfDaysThatNoExpiredWinnerHasStaysReadable() throws Exception {
    start("extent.rows=100", "expiry.graceMillis=0");
    execute(db, "CREATE TABLE t (id bigint PRIMARY KEY, day date)");
    execute(db, "INSERT INTO t SELECT g, '2026-01-01' FROM generate_series(1, 100) g");
    cut = number(db, "SELECT watermark()");
    execute(db, "INSERT INTO t SELECT g, '2026-01-02' FROM generate_series(91, 200) g");
    long before = number(db, "SELECT watermark()");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    awaitStubs(1);
    execute(db, "SET winnow.as_of = " + before);
    assertThat(number(db, "SELECT count(*) FROM t WHERE day = '2026-01-02'")).isEqualTo(100);
    assertThat(rows(db, "SELECT id FROM t WHERE id = 150")).containsExactly("150");
    refused(EXPIRED, db, "SELECT count(*) FROM t WHERE day >= '2026-01-01'");
  }

  @Test
  void aFollowerBelowTheFloorIsRefused() throws Exception {
    fill();
    execute(db, "CREATE TABLE jobs (at bigint PRIMARY KEY); INSERT INTO jobs VALUES (100)");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    for (String position :
        List.of(
            ">= 100",
            "> 100",
            ">= 100.0",
            ">= '100'",
            ">= 100::numeric",
            "BETWEEN 100 AND 200",
            ">= (SELECT max(at) FROM jobs)",
            ">= (SELECT at FROM jobs)")) {
      refused(EXPIRED, db, "SELECT * FROM t WHERE _seq " + position);
      refused(EXPIRED, db, "SELECT count(*) FROM raw.t WHERE _seq " + position);
      refused(EXPIRED, db, "SELECT * FROM t WHERE id IN (150, 2000) AND _seq " + position);
      refused(EXPIRED, db, "SELECT * FROM t WHERE id = 150 AND _seq " + position);
    }
    refused(EXPIRED, db, "SELECT t.* FROM t, jobs WHERE t._seq >= at");
    assertThat(number(db, "SELECT count(*) FROM t WHERE _seq >= 0")).isEqualTo(1500);
    assertThat(number(db, "SELECT count(*) FROM t WHERE _seq >= " + cut)).isEqualTo(1500);
  }

  @Test
  void aFollowerIsRefusedHoweverItStatesItsPosition() throws Exception {
    fill();
    execute(db, "CREATE TABLE jobs (name bigint, part int, at bigint, PRIMARY KEY (name, part))");
    for (long at : List.of(0L, cut - 1, cut)) {
      execute(db, "INSERT INTO jobs VALUES (%d, 1, %1$d), (%1$d, 2, 3100)".formatted(at));
    }
    execute(db, "CREATE VIEW ranked AS SELECT _seq AS seq, rank() OVER (ORDER BY id) AS r FROM t");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    for (String rows :
        List.of(
            "t WHERE _seq >= # OR amount = 5",
            "t WHERE _seq BETWEEN # AND 2000 OR _seq BETWEEN 2001 AND 9999",
            "t WHERE (_seq >= # AND amount = 2) OR (_seq >= 2000 AND amount = 1)",
            "t WHERE (_seq, id) > (# - 1, 5)",
            "t WHERE NOT _seq < #",
            "t WHERE _seq NOT BETWEEN 0 AND # - 1",
            "t WHERE (_seq >= #) IS TRUE",
            "t WHERE _seq >= #::float8",
            "t WHERE _seq::int > # - 0.5",
            "t WHERE CASE WHEN amount = 2 THEN _seq >= # ELSE _seq >= 2000 END",
            "t WHERE CASE WHEN _seq >= # THEN amount = 2 ELSE false END",
            "t WHERE _seq >= ALL (SELECT at FROM jobs WHERE name = # AND part = 1)",
            "t WHERE _seq >= ANY (SELECT at FROM jobs WHERE name = #)",
            "t WHERE _seq >= (SELECT at FROM jobs WHERE name = # ORDER BY _seq LIMIT 1) OR id < 0",
            "t WHERE EXISTS (SELECT FROM jobs WHERE name = # AND t._seq >= at)",
            "t JOIN jobs ON t._seq >= at WHERE name = #",
            "t JOIN jobs ON t._seq >= at AND part = amount - 1 WHERE name = #",
            "jobs LEFT JOIN t ON t._seq >= at WHERE name = # AND part = 1",
            "jobs, LATERAL (SELECT id FROM t WHERE _seq >= at ORDER BY _seq LIMIT 2000) x WHERE name = #",
            "(SELECT _seq AS seq FROM t ORDER BY id LIMIT 9999) x WHERE seq >= #",
            "ranked WHERE seq >= # AND r > 0")) {
      assertRefusedOnlyBelowTheFloor("SELECT count(*) FROM " + rows);
    }
  }

  /** The query counts the winners from the position # on. */
  private void assertRefusedOnlyBelowTheFloor(String count) throws SQLException {
    try (PreparedStatement prepared = db.prepareStatement(count.replace("#", "?"))) {
      prepared.setLong(1, cut - 1);
      assertThatThrownBy(prepared::executeQuery, count).hasMessageContaining("starts at _seq");
    }
    refused(EXPIRED, db, count.replace("#", Long.toString(cut - 1)));
    assertThat(number(db, count.replace("#", "0"))).as(count).isEqualTo(1500);
    assertThat(number(db, count.replace("#", Long.toString(cut)))).as(count).isEqualTo(1500);
  }

  @Test
  void aFollowerIsRefusedIfItsBoundIsArithmetic() throws Exception {
    fill();
    execute(db, "CREATE TABLE one (n int PRIMARY KEY)");
    execute(db, "INSERT INTO one VALUES (1)");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    for (String rows :
        List.of(
            "t WHERE _seq + 1 > #",
            "t WHERE _seq - # BETWEEN 0 AND 9999",
            "t WHERE # - _seq <= 0",
            "t WHERE -_seq < 1 - #",
            "t WHERE 2 * (_seq + 1) > 2 * #",
            "t WHERE _seq / 4.0 >= # / 4.0",
            "t WHERE _seq / 100 >= # / 100",
            "t WHERE _seq / 100 > # / 100 - 1",
            "t WHERE floor(_seq / 100.0) > # / 100 - 1",
            "t, one WHERE t._seq + n > #",
            "t WHERE _seq - (SELECT # * n FROM one) >= 0",
            "t WHERE _seq > (SELECT # * n FROM one) - (SELECT max(n) FROM one)",
            "(SELECT _seq + 1 AS next, _seq FROM t ORDER BY id LIMIT 9999) t, one WHERE next > # * n")) {
      String count = "SELECT count(*) FROM " + rows;
      refused(EXPIRED, db, count.replace("#", Long.toString(cut - 1)));
      String bounded = count + " AND t._seq >= #";
      refused(EXPIRED, db, bounded.replace("#", Long.toString(cut - 1)));
      assertThat(number(db, bounded.replace("#", Long.toString(cut)))).as(rows).isEqualTo(1500);
    }
    String bucket = "SELECT count(*) FROM raw.t WHERE _seq / 1000 = ";
    refused(EXPIRED, db, bucket + 1);
    refused(EXPIRED, db, "SELECT * FROM t WHERE div(_seq, 1000) IN (1, 2)");
    assertThat(number(db, bucket + "2 AND _seq >= 0")).isEqualTo(1000);
  }

  @Test
  void aFollowerIsRefusedIfItsBoundIsInAnAggregate() throws Exception {
    fill();
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    for (String count :
        List.of(
            "count(*) FILTER (WHERE _seq >= #), count(*) FROM t",
            "count(*) FILTER (WHERE _seq >= (SELECT max(#) FROM sys.tables)) FROM t",
            "count(*) FILTER (WHERE _seq >= #) OVER () FROM t LIMIT 1",
            "count(DISTINCT note) FILTER (WHERE _seq >= #) FROM t",
            "count(*) FILTER (WHERE fresh) FROM (SELECT _seq >= # AS fresh FROM t) marked",
            "count(CASE WHEN _seq >= # THEN note END) FROM t",
            "-sum(-CASE WHEN _seq >= # THEN amount END / 2) FROM t",
            "sum(CASE WHEN _seq >= # THEN 1 ELSE 0 END) FROM t GROUP BY amount",
            "sum(CASE WHEN _seq >= # THEN amount / 2.0 ELSE 0 END)::int FROM t",
            "sum(CASE WHEN _seq < # THEN 0 WHEN id > 0 THEN 1 ELSE -1 END) FROM t",
            "sum((amount - 1) * (_seq >= #)::int) FROM t",
            "count(*) FROM (SELECT FROM t GROUP BY id HAVING max(_seq) >= #) changed")) {
      assertRefusedOnlyBelowTheFloor("SELECT " + count);
    }
    String behind = " FROM t WHERE _seq >= 100";
    refused(EXPIRED, db, "SELECT id, count(*) FILTER (WHERE _seq >= 2000) OVER ()" + behind);
    refused(EXPIRED, db, "SELECT count(*)" + behind + " GROUP BY id % 2 HAVING max(_seq) >= 2000");
    for (String count :
        List.of(
            "sum(CASE WHEN _seq >= 100 THEN 1 ELSE 100 END) FROM t",
            "sum(CASE WHEN _seq < 100 THEN 1 ELSE 0 END) + 1500 FROM t",
            "count(*) - count(*) FILTER (WHERE _seq < 100) FROM t",
            "count(*) FILTER (WHERE _seq >= 100) FROM t",
            "count(_seq > 100) FROM t")) {
      refused(EXPIRED, db, "SELECT " + count);
      assertThat(number(db, "SELECT " + count + " WHERE _seq >= 0")).as(count).isEqualTo(1500);
    }
  }

  @Test
  void aFollowerIsRefusedIfTheRowThatItSawLastHasExpired() throws Exception {
    fill();
    execute(db, "CREATE TABLE jobs (name int PRIMARY KEY, last_id bigint)");
    execute(db, "INSERT INTO jobs VALUES (7, 7), (2000, 2000)");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    for (String rows :
        List.of(
            "WHERE _seq > (SELECT _seq FROM t WHERE id = #)",
            "WHERE _seq > (SELECT max(_seq) FROM t WHERE id = #)",
            "WHERE _seq > (SELECT _seq FROM t WHERE id = (SELECT max(#) FROM sys.tables))",
            "WHERE _seq > (SELECT _seq FROM keys.t WHERE id = #)",
            "JOIN t seen ON t._seq > seen._seq WHERE seen.id = #",
            "WHERE _seq > (SELECT _seq FROM t WHERE note = md5('#'))",
            ", (SELECT _seq AS at FROM keys.t WHERE id <= # ORDER BY id DESC LIMIT 1) k WHERE _seq > at")) {
      String count = "SELECT count(*) FROM t " + rows;
      refused(EXPIRED, db, count.replace("#", "7"));
      assertThat(number(db, count.replace("#", "2000"))).as(rows).isEqualTo(1000);
      refused(EXPIRED, db, count.replace("#", "0"));
    }
    for (String rows :
        List.of(
            "WHERE EXISTS (SELECT FROM keys.t k WHERE k.id = # AND t._seq > k._seq)",
            ", t seen, jobs WHERE name = # AND seen.id = last_id AND t._seq > seen._seq",
            "JOIN raw.t seen ON t._seq > seen._seq WHERE seen.id = #")) {
      String count = "SELECT count(*) FROM t " + rows;
      refused(EXPIRED, db, count.replace("#", "7"));
      assertThat(number(db, count.replace("#", "2000") + " AND t._seq >= 0")).isEqualTo(1000);
    }
  }

  @Test
  void comparingTheArrivalsOfOneKeyIsNotRefusedOnceItsWinnerHasExpired() throws Exception {
    fill();
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    String last =
        "SELECT amount FROM raw.t a WHERE NOT EXISTS (SELECT FROM raw.t b WHERE b.id = a.id AND b._seq > a._seq) AND id = ";
    assertThat(rows(db, last + 7)).isEmpty();
    assertThat(rows(db, last + 1450)).containsExactly("2");
    String resends =
        "SELECT r.id FROM keys.t k JOIN raw.t r ON r.id = k.id AND r._seq > k._seq WHERE amount = 2 AND k.id = 1450";
    assertThat(rows(db, resends)).containsExactly("1450");
  }

  /** The clerk may read no table but own_jobs, and none of its views shows the job 'Secret'. */
  private Connection clerkWithViews() throws Exception {
    fill();
    execute(
        db,
        """
        CREATE TABLE jobs (name text PRIMARY KEY, part bigint, at bigint);
        CREATE TABLE own_jobs (at bigint PRIMARY KEY);
        CREATE VIEW mine AS SELECT id, _seq AS seq FROM t WHERE note IN (md5('2000'), md5('2002'));
        CREATE VIEW ids AS SELECT id, _seq AS seq FROM t;
        CREATE VIEW work AS SELECT t._seq AS seq, name, at FROM t JOIN jobs ON part = amount;
        CREATE VIEW behind AS SELECT id FROM t WHERE _seq >= (SELECT min(at) FROM jobs);
        CREATE VIEW no_rows AS SELECT _seq AS seq, at FROM t, (SELECT min(at) AS at FROM jobs) j WHERE amount = 5;
        CREATE ROLE clerk;
        GRANT SELECT ON own_jobs, mine, ids, work, behind, no_rows TO clerk""");
    execute(db, "INSERT INTO jobs VALUES ('shown', 2, 2000), ('Secret', 5, 777)");
    execute(db, "INSERT INTO own_jobs VALUES (100), (2100)");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    return DriverManager.getConnection(db.getMetaData().getURL(), "clerk", "");
  }

  @Test
  void aFollowersRefusalTellsNothingOfTheRowsThatAViewHides() throws Exception {
    try (Connection clerk = clerkWithViews()) {
      for (String rows :
          List.of(
              "work WHERE seq >= CASE WHEN name <> 'shown' THEN ascii(name) END",
              "work WHERE seq >= at AND name = 'Secret'",
              "work WHERE seq >= at AND name = 'absent'",
              "mine WHERE seq > (SELECT seq FROM mine WHERE id = 7)",
              "mine WHERE seq > (SELECT seq FROM mine WHERE id = -7)",
              "ids WHERE seq > (SELECT max(id + 0 * seq) FROM ids WHERE id < 800)",
              "no_rows WHERE seq >= at",
              "mine WHERE seq >= (SELECT max(at) - 1900 FROM work)",
              "behind")) {
        assertThatThrownBy(() -> rows(clerk, "SELECT * FROM " + rows), rows)
            .hasFieldOrPropertyWithValue("SQLState", EXPIRED)
            .hasMessageContaining("only rows that a view hides could tell");
      }
      assertThat(refused(EXPIRED, clerk, "SELECT * FROM no_rows WHERE seq - at >= 0"))
          .doesNotContain("777");
      assertThat(rows(clerk, "SELECT id FROM mine WHERE seq >= (SELECT min(at) FROM work)"))
          .hasSize(2);
    }
  }

  @Test
  void aRoleFollowsAViewUntilItFallsBehind() throws Exception {
    try (Connection clerk = clerkWithViews()) {
      for (String rows :
          List.of(
              "mine WHERE seq >= #",
              "mine, own_jobs WHERE seq >= at AND at = #",
              "mine WHERE seq >= (SELECT max(at) - 2100 + # FROM own_jobs)")) {
        refused(EXPIRED, clerk, "SELECT id FROM " + rows.replace("#", "100"));
        assertThat(rows(clerk, "SELECT id FROM " + rows.replace("#", "2100")))
            .containsExactly("2002");
      }
    }
  }

  @Test
  void anyConditionIsAPlainFilterBesideAPlainBound() throws Exception {
    fill();
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + cut);
    for (String condition :
        List.of(
            "_seq >= 100 AND _seq >= " + cut,
            "(_seq >= 100 OR id = 7) AND _seq >= (SELECT floor FROM sys.tables)",
            "NOT _seq BETWEEN 5000 AND 6000",
            "_seq > 1e30 OR _seq > NULL OR id > 0",
            "_seq >= amount",
            "EXISTS (SELECT FROM t near WHERE t._seq BETWEEN near._seq - 200 AND near._seq)",
            "EXISTS (SELECT FROM excluded.t e WHERE t._seq > e._winner_seq)",
            "EXISTS (SELECT FROM generate_series(0, 1) g WHERE CASE WHEN g > 0 THEN _seq > 1550 / g END)",
            "_seq - amount >= 100",
            "_seq * -1 > -9999 AND 9999 - _seq > 100 AND _seq % 4 >= 0",
            "EXISTS (SELECT FROM keys.t k WHERE k.id < 7 AND t._seq - k._seq > 0)")) {
      assertThat(number(db, "SELECT count(*) FROM t WHERE (" + condition + ") AND _seq >= 0"))
          .as(condition)
          .isEqualTo(1500);
    }
  }

  @Test
  void aTimeExpiresWhatHadArrivedByThen() throws Exception {
    fill();
    execute(db, "ALTER TABLE t EXPIRE BEFORE '2001-01-01'");
    assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(3000);
    Pause.millis(600);
    Instant between = Instant.now();
    Pause.millis(600);
    insert(3000, 3002, 3);
    execute(db, "ALTER TABLE t EXPIRE BEFORE '" + between + "'::timestamptz");
    assertThat(rows(db, TOTALS)).containsExactly("2|6|3001");
  }

  @Test
  void retentionExpiresRowsAsTimePassesUntilItIsReset() throws Exception {
    fill();
    execute(db, "ALTER TABLE t SET (retention = '1 second')");
    await("SELECT count(*) = 0 FROM raw.t");
    execute(db, "ALTER TABLE t RESET (retention)");
    insert(2901, 3001, 4);
    Pause.millis(3500);
    assertThat(rows(db, TOTALS)).containsExactly("1|4|3001");
  }

  @Test
  void whatIsRefusedOrRolledBackExpiresNothing() throws Exception {
    fill();
    for (String cutOff :
        List.of("999999", "'2999-01-01'", "'1500'", "'soon'", "'infinity'", "1.5", "''")) {
      refused("22023", db, "ALTER TABLE t EXPIRE BEFORE " + cutOff);
    }
    for (String time : List.of("90", "'0 days'", "'-1 day'", "'1 mon -40 days'", "'9999 years'")) {
      refused("22023", db, "ALTER TABLE t SET (retention = " + time + ")");
    }
    refused("42601", db, "ALTER TABLE t EXPIRE BEFORE '2026-01-01 17:00'::date");
    execute(db, "BEGIN; ALTER TABLE t EXPIRE BEFORE " + cut + "; ROLLBACK");
    execute(db, "CREATE ROLE clerk IN ROLE feed");
    try (Connection clerk = DriverManager.getConnection(db.getMetaData().getURL(), "clerk", "")) {
      refused("42501", clerk, "ALTER TABLE t EXPIRE BEFORE " + cut);
      refused("42501", clerk, "CALL sys.backup_finish('1', '1', '1', 'folder', '0')");
    }
    execute(db, "ALTER TABLE t SET (expire_after_backup = on, retention = '1 second')");
    refused("55000", db, "ALTER TABLE t EXPIRE BEFORE " + cut);

    Pause.millis(3500);
    assertThat(rows(db, TOTALS)).containsExactly("3000|4500|1");
  }

  private void awaitStubs(int count) throws SQLException {
    await(
        "SELECT sum(value) >= %d FROM sys.meters WHERE name = 'winnow.expiry.stubs'"
            .formatted(count));
  }

  private void await(String condition) throws SQLException {
    for (int tries = 0; !rows(db, condition).equals(List.of("t")); tries++) {
      assertThat(tries).as(condition).isLessThan(300);
      Pause.millis(100);
    }
  }
}
