package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** Aggregates that are asked for again and again get projections, with nothing declared. */
class LearningTest {
  private static final String TABLE =
      """
      CREATE TABLE fills (id int, version int, member text, symbol varchar(9), side text, feed int, quantity bigint,
        price numeric(12,2), day date, at timestamptz, PRIMARY KEY (id, version)) WITH (version_column = version)""";

  /** Ten days of rows, of which a tenth are amended. */
  private static final String ROWS =
      """
      INSERT INTO fills SELECT i %% 36000, i / 36000, 'M' || i %% 13, 'S' || i %% 7,
        CASE WHEN i %% 3 = 0 THEN 'BUY' ELSE 'SELL' END, i %% 5, i %% 100, i * 0.25, date '2026-03-02' + i / 4000,
        timestamptz '2026-03-02 00:00+00' + i / 20 * interval '432 seconds' FROM generate_series(%d, %d) i""";

  private static final String LEARNT =
      "SELECT key_columns, condition_columns FROM sys.projections WHERE learnt";
  private static final long PATIENCE_NANOS = 60_000_000_000L;

  @TempDir Path dir;
  private final AtomicLong freeBytes = new AtomicLong(100L << 30);
  private EmbeddedNode node;
  private Connection db;
  private Connection plain;

  private void start(String... settings) throws Exception {
    Map<String, String> values = new HashMap<>(Map.of("learn.leastRows", "10000"));
    Stream.of(settings).map(one -> one.split("=")).forEach(one -> values.put(one[0], one[1]));
    node = EmbeddedNode.startWithFreeBytes(dir, freeBytes::get, values);
    db = node.connect(0);
    plain = node.connect(0);
    execute(db, "SET TIME ZONE 'UTC'; SET winnow.fresh = on");
    execute(plain, "SET TIME ZONE 'UTC'; SET winnow.fresh = on; SET winnow.cache = off");
  }

  private void startWithRows(String... settings) throws Exception {
    start(settings);
    execute(db, TABLE);
    execute(db, ROWS.formatted(0, 39_999));
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    plain.close();
    node.close();
  }

  private static List<String> answer(Connection reader, String sql) {
    try {
      return rows(reader, sql).stream().sorted().toList();
    } catch (SQLException failure) {
      return List.of("error " + failure.getSQLState());
    }
  }

  private void compare(String sql) {
    assertThat(answer(db, sql)).as(sql).isEqualTo(answer(plain, sql));
  }

  /** Asks until nine queries in a row are answered by a projection alone. */
  private void teach(IntFunction<String> report) throws SQLException {
    long start = System.nanoTime();
    for (int i = 0, served = 0; served < 9; i++) {
      String sql = report.apply(i % 9);
      compare(sql);
      String plan = rows(db, "EXPLAIN ANALYZE " + sql).toString();
      served = KeptViews.answer(db, sql) && !plan.contains("on holders") ? served + 1 : 0;
      assertThat(System.nanoTime() - start).as(sql + "\n" + plan).isLessThan(PATIENCE_NANOS);
    }
  }

  /** Asks for several times as long as learning takes. */
  private static void pester(Connection reader, IntFunction<String> report) {
    for (int i = 0; i < 60; i++) {
      answer(reader, report.apply(i));
      Pause.millis(50);
    }
  }

  private void awaitLearnt(String... expected) throws SQLException {
    long start = System.nanoTime();
    while (!answer(db, LEARNT).equals(List.of(expected))
        && System.nanoTime() - start < PATIENCE_NANOS) {
      Pause.millis(100);
    }
    assertThat(rows(db, LEARNT)).containsExactlyInAnyOrder(expected);
  }

  private static String dayFrom(String start, int day) {
    return "at >= timestamptz '%1$s' + interval '%2$d days' AND at < timestamptz '%1$s' + interval '%3$d days'"
        .formatted(start, day, day + 1);
  }

  private static String ofMember(int member) {
    return "SELECT count(*), sum(quantity) FROM fills WHERE member = 'M" + member + "'";
  }

  @Test
  void statementsThatTimeOutTeachNothing() throws Exception {
    startWithRows();
    // Only the part beside the aggregate is slow.
    String report =
        "SELECT feed, count(*), (SELECT max(md5(repeat(i::text, 50000))) FROM generate_series(1, 1000000) i) FROM fills GROUP BY 1";
    execute(db, "SET statement_timeout = '300ms'");
    for (int tries = 0; tries < 6; tries++) {
      assertThat(answer(db, report)).containsExactly("error 57014");
    }
    execute(db, "RESET statement_timeout");
    teach(LearningTest::ofMember);
    assertThat(rows(db, LEARNT)).containsExactly("member|");
  }

  @Test
  void anAggregateOfCostlyRowsIsNotLearntAndItsSampleEnds() throws Exception {
    startWithRows();
    // Each query computes few rows, and a projection would compute all.
    pester(
        db,
        i ->
            "SELECT count(*) FILTER (WHERE md5(repeat(member, 1000000)) LIKE 'a%%') FROM fills WHERE quantity = %d AND symbol = 'S%d' AND member = 'M%d' AND feed = %d"
                .formatted(i, i % 7, i % 13, i % 5));
    String turns = "SELECT value FROM sys.meters WHERE name = 'winnow.read.turns'";
    long start = System.nanoTime();
    for (int idle = 0; idle < 10; idle = number(db, turns) == 0 ? idle + 1 : 0) {
      assertThat(System.nanoTime() - start).isLessThan(PATIENCE_NANOS);
      Pause.millis(50);
    }
    assertThat(rows(db, LEARNT)).isEmpty();
  }

  @Test
  void whatVariesBecomesAKeyAndTheRestStaysACondition() throws Exception {
    startWithRows();
    teach(
        i ->
            "SELECT symbol, sum(CASE WHEN side = 'BUY' THEN quantity ELSE -quantity END) FROM fills WHERE "
                + dayFrom("2026-03-02", i)
                + " AND feed <> 4 AND member = 'M%d' GROUP BY symbol".formatted(i));
    assertThat(rows(db, LEARNT)).containsExactly("member, at, symbol|feed");
    execute(db, ROWS.formatted(40_000, 40_999));
    teach(
        i ->
            "SELECT date_trunc('minute', at), min(price), max(price), sum(quantity) FROM fills"
                + " WHERE symbol = 'S%d' AND %s GROUP BY 1".formatted(i, dayFrom("2026-03-02", i)));
    teach(
        i ->
            "SELECT feed, count(*), avg(price) FROM fills WHERE day BETWEEN date '2026-03-02' + %d AND '2026-03-11' GROUP BY 1"
                .formatted(i));
    teach(
        i ->
            "SELECT side, sum(quantity) FROM latest.fills WHERE feed IN (4, %d) GROUP BY 1"
                .formatted(i));
    assertThat(rows(db, LEARNT))
        .containsExactlyInAnyOrder(
            "member, at, symbol|feed", "symbol, at|", "day, feed|", "feed, side|");
    assertThat(
            number(
                db, "SELECT count(*) FROM sys.projections WHERE made AND uses > 0 AND bytes > 0"))
        .isGreaterThanOrEqualTo(3);
  }

  @Test
  void aRangeOfTimeGetsTheCoarsestBucketThatFits() throws Exception {
    startWithRows();
    String storedRows = "SELECT stored_rows FROM sys.projections ORDER BY id DESC LIMIT 1";
    teach(i -> "SELECT sum(quantity) FROM fills WHERE " + dayFrom("2026-03-02 17:30", i));
    assertThat(number(db, storedRows)).isEqualTo(11);
    teach(
        i ->
            "SELECT sum(price) FROM fills WHERE at >= '2026-03-02 0%d:00' AND at < '2026-03-09'"
                .formatted(i));
    assertThat(number(db, storedRows)).isEqualTo(240);
    execute(db, "SET TIME ZONE 'America/New_York'");
    execute(plain, "SET TIME ZONE 'America/New_York'");
    teach(i -> "SELECT max(price) FROM fills WHERE at::date = date '2026-03-02' + " + i);
    assertThat(number(db, storedRows)).isEqualTo(11);
  }

  @Test
  void aConditionThatLaterVariesBecomesAKeyAlsoAfterARestart() throws Exception {
    startWithRows();
    teach(_ -> ofMember(1));
    assertThat(rows(db, LEARNT)).containsExactly("|member");
    stop();
    start();
    assertThat(rows(db, LEARNT)).containsExactly("|member");
    teach(_ -> ofMember(2));
    assertThat(rows(db, LEARNT)).containsExactly("|member", "member|");
  }

  @Test
  void aPeriodIsAKeyThoughOnlyOneWasAskedFor() throws Exception {
    startWithRows();
    teach(_ -> "SELECT sum(quantity) FROM fills WHERE " + dayFrom("2026-03-02", 1));
    teach(_ -> "SELECT sum(price) FROM fills WHERE day = '2026-03-04'");
    teach(_ -> "SELECT max(price) FROM fills WHERE at > '2026-03-04 10:11:12'");
    assertThat(rows(db, LEARNT)).containsExactly("at|", "day|", "|at");
  }

  @Test
  @Timeout(120)
  void oneCheapQueryDoesNotHoldUpTheLearningOfItsShape() throws Exception {
    start("extent.rows=4000", "learn.leastRows=20000");
    execute(db, TABLE);
    for (int from = 0; from < 40_000; from += 4000) {
      execute(db, ROWS.formatted(from, from + 3999));
    }
    while (rows(db, "SELECT 1 FROM sys.extents WHERE state = 'frozen'").size() < 9) {
      Pause.millis(50);
    }
    String report = "SELECT sum(quantity) FROM fills WHERE day >= '%s'";
    rows(db, report.formatted("2026-03-02"));
    rows(db, report.formatted("2026-03-03"));
    Pause.millis(600);
    rows(db, report.formatted("2026-04-01"));
    awaitLearnt("day|");
  }

  @Test
  void aCheapRollUpSparesAProjection() throws Exception {
    startWithRows();
    teach(LearningTest::ofMember);
    pester(db, _ -> "SELECT sum(quantity) FROM fills");
    assertThat(rows(db, LEARNT)).containsExactly("member|");
    assertThat(KeptViews.answer(db, "SELECT sum(quantity) FROM fills")).isTrue();
  }

  @Test
  void nothingIsLearntThatWouldNotPay() throws Exception {
    startWithRows();
    execute(db, "CREATE TABLE few (id int PRIMARY KEY); INSERT INTO few VALUES (1), (2)");
    List<String> reports =
        List.of(
            "SELECT count(*) FROM few WHERE id > %d",
            "SELECT sum(quantity) FROM fills WHERE id = %d AND version = 0",
            "SELECT sum(quantity) FROM fills WHERE _seq >= %d",
            "SELECT sum(quantity) FROM fills WHERE price > %d",
            "SELECT sum(quantity::float8) FROM fills WHERE feed = %d",
            "SELECT sum(100 / quantity) FROM fills WHERE feed = %d");
    pester(db, i -> reports.get(i % reports.size()).formatted(i));
    pester(plain, LearningTest::ofMember);
    pester(db, i -> "EXPLAIN " + ofMember(i));
    assertThat(rows(db, LEARNT)).isEmpty();
  }

  @Test
  void groupsWhoseEqualKeysMayBeSpeltDifferentlyAreScanned() throws Exception {
    startWithRows();
    String grouped = "SELECT round(feed, id % 3), count(*) FROM fills GROUP BY 1";
    pester(db, _ -> grouped);
    assertThat(rows(db, LEARNT)).isEmpty();
    teach(i -> "SELECT count(*) FROM fills WHERE round(feed, id % 3) = " + i);
    assertThat(KeptViews.answer(db, grouped)).isFalse();
    teach(
        _ ->
            "SELECT date_part('dow', day), extract(hour FROM at), count(*) FROM fills GROUP BY 1, 2");
  }

  @Test
  void oneThatFailsIsForgottenAndNotLearntAgainAtOnce() throws Exception {
    startWithRows();
    IntFunction<String> report =
        "SELECT sum(1000 / (quantity + 1)) FROM fills WHERE feed = %d"::formatted;
    teach(report);
    execute(db, "INSERT INTO fills (id, version, feed, quantity) VALUES (-1, 0, 3, -1)");
    for (int feed = 0; feed < 5; feed++) {
      compare(report.apply(feed));
    }
    awaitLearnt();
    pester(db, report);
    assertThat(rows(db, LEARNT)).isEmpty();
  }

  @Test
  void onlyTimeInWhichTheClusterRunsCountsAsUnused() throws Exception {
    startWithRows("learn.idleMillis=5000");
    teach(LearningTest::ofMember);
    stop();
    Pause.millis(5000);
    start("learn.idleMillis=5000");
    for (int i = 0; i < 3; i++) {
      pester(db, LearningTest::ofMember);
      assertThat(rows(db, LEARNT)).containsExactly("member|");
    }
    awaitLearnt();
  }

  @Test
  void aDiskThatIsNearlyFullGivesUpWhatWasLearntUntilItHasRoom() throws Exception {
    startWithRows();
    teach(LearningTest::ofMember);
    freeBytes.set(1900L << 20);
    long start = System.nanoTime();
    while (number(db, "SELECT bytes FROM sys.projections") > 0) {
      assertThat(System.nanoTime() - start).isLessThan(PATIENCE_NANOS);
      Pause.millis(100);
    }
    execute(db, ROWS.formatted(40_000, 40_999));
    compare(ofMember(1));
    assertThat(KeptViews.answer(db, ofMember(1))).isFalse();
    freeBytes.set(100L << 30);
    teach(LearningTest::ofMember);
    assertThat(rows(db, LEARNT)).containsExactly("member|");
  }

  @Test
  void aBudgetOfZeroForgetsAndLearnsNothing() throws Exception {
    startWithRows();
    teach(LearningTest::ofMember);
    stop();
    start("learn.diskPercent=0");
    awaitLearnt();
    pester(db, LearningTest::ofMember);
    assertThat(rows(db, LEARNT)).isEmpty();
  }

  @Test
  void aTableHasOnlySoManyAndTheyGoWithIt() throws Exception {
    startWithRows();
    String count = "SELECT count(*) FROM sys.projections";
    long start = System.nanoTime();
    IntFunction<String> report = i -> "SELECT sum(quantity + %d) FROM fills".formatted(i / 3 % 40);
    for (int i = 0; number(db, count) < 32; i++) {
      compare(report.apply(i));
      assertThat(System.nanoTime() - start).isLessThan(2 * PATIENCE_NANOS);
    }
    pester(db, i -> report.apply(i + 120));
    assertThat(number(db, count)).isEqualTo(32);
    execute(db, "DROP TABLE fills");
    assertThat(number(db, count)).isZero();
  }

  @Test
  void aRoleSeesOnlyThoseOfItsTablesAndNoConstant() throws Exception {
    startWithRows();
    teach(_ -> ofMember(7));
    execute(
        db,
        """
        CREATE MATERIALIZED VIEW sides AS SELECT side, count(*) FROM fills GROUP BY 1;
        CREATE ROLE guest LOGIN; GRANT SELECT ON sides TO guest""");
    assertThat(rows(db, "TABLE sys.projections").toString()).doesNotContain("M7");
    Endpoints own = node.endpoints();
    try (Connection guest = new Endpoints(own.hosts(), "guest", "", "winnow", "").connect(0)) {
      assertThat(rows(guest, "SELECT view_name, table_name, key_columns FROM sys.projections"))
          .containsExactly("sides||");
      execute(db, "GRANT INSERT ON fills TO guest");
      assertThat(rows(guest, LEARNT)).isEmpty();
      execute(db, "GRANT SELECT ON fills TO guest");
      assertThat(rows(guest, LEARNT)).containsExactly("|member");
    }
  }
}
