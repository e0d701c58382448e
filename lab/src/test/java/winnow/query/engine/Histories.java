package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;

/**
 * Asks projections, indexes and plain reads for a model's answers, live, in blocks and at every
 * past watermark of a random history. {@code -Dhistories=2,3} tries other seeds. Its tests take
 * minutes each, so they are in several classes, which run side by side.
 */
final class Histories {
  static final String SEEDS = "winnow.query.engine.Histories#seeds";
  static final int STEPS = 70;
  private static final int RECENT_WATERMARKS = 5;

  /** No row has expired by then, and a new block begins. */
  static final int SWAP_STEP = 3 * RECENT_WATERMARKS;

  private static final List<String> EXPIRED = List.of("72000");
  static final String[] SETTINGS = {
    "extent.rows=" + RandomHistory.EXTENT_ROWS,
    "expiry.graceMillis=100",
    "query.fewGroups=8",
    "learn.leastRows=1"
  };
  private static final Pattern TABLE = Pattern.compile("(\\w+)\\.deals");

  /** Each is asked of every schema, which stands in place of the {@code @}. */
  private static final List<String> REPORTS =
      """
      SELECT count(*) FROM @.deals d
      SELECT sum(quantity), count(quantity) FROM @.deals d WHERE account = 'A'
      SELECT account, sum(quantity), max(id) FROM @.deals d GROUP BY 1
      SELECT max(quantity) FROM @.deals d
      SELECT count(DISTINCT id) FROM @.deals d WHERE quantity > 0
      SELECT account, sum(quantity) FROM @.deals d GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
      SELECT id, account, sum(quantity) FROM @.deals d GROUP BY 1, 2 ORDER BY 3 DESC NULLS LAST, 1, 2 LIMIT 2
      SELECT day, id, version, account FROM @.deals d WHERE id % 3 = 0"""
          .lines()
          .toList();

  private static final List<String> VIEWS =
      """
      SELECT day, sum(quantity) AS total, count(*) FROM @.deals d GROUP BY 1
      SELECT day, account, min(quantity) AS total, max(id) FROM @.deals d WHERE version < 3 GROUP BY 1, 2
      SELECT at::date AS day, account, sum(quantity) AS total, count(quantity) n, count(*) FROM @.deals d GROUP BY 1, 2"""
          .lines()
          .toList();

  /** These name no view, and are answered by one. Each is another kind of match. */
  private static final List<String> MATCHED =
      """
      SELECT avg(quantity), max(account), count(*) FILTER (WHERE account > 'B') FROM @.deals d
      SELECT at::date, count(*) FROM @.deals d WHERE account IN ('A', 'C') GROUP BY 1
      SELECT account, min(quantity) FROM @.deals d WHERE version < 3 AND day >= :open GROUP BY 1
      SELECT account, sum(quantity) FROM @.deals d WHERE at >= :open AND at < date :open + 1 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
      SELECT account, sum(quantity) FROM @.deals d WHERE at > timestamptz :open - interval '30 hours' AND at <= timestamptz :open + interval '33 hours' GROUP BY 1
      SELECT date_trunc('week', at), sum(quantity) FROM @.deals d GROUP BY 1"""
          .lines()
          .toList();

  /** No view answers these, so they have projections learnt for them. */
  private static final List<String> LEARNT =
      """
      SELECT sum(id), min(version) FROM @.deals d WHERE account = 'B'
      SELECT version, sum(CASE WHEN account < 'C' THEN quantity ELSE -quantity END) FROM @.deals d WHERE day = :open GROUP BY 1"""
          .lines()
          .toList();

  static final String INDEXES =
      "CREATE INDEX ON deals (account, at); CREATE INDEX ON deals (quantity)";

  private static final List<String> INDEXED =
      """
      SELECT day, id, version FROM @.deals d WHERE quantity IN (1, 2, 3, 5, 8, 13)
      SELECT day, id, version FROM @.deals d WHERE account = 'A' ORDER BY at DESC, day, id, version LIMIT 2
      SELECT day, id, version FROM @.deals d WHERE account = 'B' AND at < :open"""
          .lines()
          .toList();

  private static final List<String> ANSWERED_BY_KEEPERS =
      Stream.concat(MATCHED.stream(), LEARNT.stream()).toList();

  private static final List<String> KEPT_SCHEMAS = List.of("public", "latest");

  /** A question, and the same without views or whole rows, which the model lacks. */
  private record Question(String sql, String spelledOut) {
    Question(String sql) {
      this(sql, sql.replace("count(d.*)", "count(d.id)"));
    }

    boolean namesView() {
      return !sql.contains(".deals");
    }
  }

  private record Readers(Connection cached, Connection plain, Connection block) {}

  private record Asked(String sql, long watermark) {}

  private final Map<Asked, List<String>> modelled = new HashMap<>();

  static LongStream seeds() {
    return Pattern.compile(",")
        .splitAsStream(System.getProperty("histories", "1"))
        .mapToLong(Long::parseLong);
  }

  void askAboutThePast(Endpoints nodes, RandomHistory history) throws SQLException {
    try (Connection cached = nodes.connect(0);
        Connection plain = nodes.connect(0)) {
      Sql.execute(cached, "SET TIME ZONE 'America/New_York'");
      Sql.execute(plain, "SET TIME ZONE 'America/New_York'; SET winnow.cache = off");
      Readers readers = new Readers(cached, plain, plain);
      DealModel last = history.past().getLast();
      for (Question question : questions().stream().filter(one -> !one.namesView()).toList()) {
        Question dated = dated(question, history);
        for (DealModel then : history.past()) {
          Sql.execute(cached, "SET winnow.as_of = " + then.watermark());
          compare(answer(cached, dated.sql), readers, dated, last, then);
        }
      }
    }
  }

  void run(Endpoints nodes, long seed, int steps, String setUp) throws SQLException {
    try (Connection writer = nodes.connect(0);
        Connection first = nodes.connect(0);
        Connection second = nodes.connect(1);
        Connection plain = nodes.connect(2);
        Connection block = nodes.connect(2)) {
      RandomHistory history = new RandomHistory(writer, seed);
      List<Question> questions = questions();
      for (Connection session : List.of(writer, first, second, plain, block)) {
        Sql.execute(session, "SET winnow.fresh = on; SET TIME ZONE 'America/New_York'");
      }
      forEachView(writer, "CREATE MATERIALIZED VIEW %s AS %s");
      Sql.execute(writer, setUp);
      Sql.execute(plain, "SET winnow.cache = off");
      Random random = new Random(~seed);
      DealModel ofBlock = history.past().getLast();
      for (int step = 0; step < steps; step++) {
        if (step == SWAP_STEP) {
          forEachView(writer, "DROP MATERIALIZED VIEW %s");
          history.swap();
          Sql.execute(writer, setUp);
          forEachView(writer, "CREATE MATERIALIZED VIEW %s AS %s");
        }
        history.step(step > steps / 2);
        List<DealModel> past = history.past().reversed();
        if (step % RECENT_WATERMARKS == 0) {
          Sql.execute(block, "ROLLBACK; BEGIN; SELECT watermark(); SAVEPOINT sound");
          ofBlock = past.getFirst();
        }
        boolean asksAll = step == steps / 2 || step == steps - 1;
        for (Question question : questions) {
          // A result that is asked for at every watermark would never be stretched over one.
          if (asksAll || random.nextInt(3) == 0) {
            Question dated = dated(question, history);
            Readers readers = new Readers(random.nextBoolean() ? first : second, plain, block);
            // The views of the table that was swapped out are gone, and with them their past.
            Predicate<DealModel> isThere =
                then -> !(dated.namesView() && history.isBeforeSwap(then));
            compareLive(readers, dated, past.getFirst(), ofBlock);
            for (DealModel then :
                past.stream()
                    .limit(asksAll ? past.size() : RECENT_WATERMARKS)
                    .filter(isThere)
                    .toList()) {
              Sql.execute(readers.cached, "SET winnow.as_of = " + then.watermark());
              List<String> cached = answer(readers.cached, dated.sql);
              if (asksAll || !cached.equals(expected(readers, dated, then))) {
                compare(cached, readers, dated, past.getFirst(), then);
              }
            }
          }
        }
      }
      requireMatches(writer, history);
    }
  }

  /** Equal answers would prove nothing if all had come from scans. */
  private static void requireMatches(Connection reader, RandomHistory history) throws SQLException {
    for (String schema : KEPT_SCHEMAS) {
      for (String report : ANSWERED_BY_KEEPERS) {
        String sql = dated(new Question(report.replace("@", schema)), history).sql;
        for (int tries = 0; !KeptViews.answer(reader, sql); tries++) {
          assertThat(tries).as("no keeper answers %s", sql).isLessThan(200);
          Pause.millis(50);
        }
      }
      for (String report : INDEXED) {
        String sql = dated(new Question(report.replace("@", schema)), history).sql;
        assertThat(Sql.rows(reader, "EXPLAIN ANALYZE " + sql))
            .anyMatch(line -> line.contains("Found through index"));
      }
    }
  }

  /** The statement takes a view's name, and then its query. */
  private static void forEachView(Connection writer, String statement) throws SQLException {
    for (String schema : KEPT_SCHEMAS) {
      for (String view : VIEWS) {
        Sql.execute(
            writer, statement.formatted(schema + VIEWS.indexOf(view), view.replace("@", schema)));
      }
    }
  }

  private static List<Question> questions() {
    List<Question> questions = new ArrayList<>();
    for (String schema : List.of("public", "latest", "raw", "excluded")) {
      REPORTS.forEach(report -> questions.add(new Question(report.replace("@", schema))));
    }
    for (String schema : KEPT_SCHEMAS) {
      ANSWERED_BY_KEEPERS.forEach(
          report -> questions.add(new Question(report.replace("@", schema))));
      INDEXED.forEach(report -> questions.add(new Question(report.replace("@", schema))));
      questions.add(new Question("SELECT count(d.*) FROM " + schema + ".deals d"));
      for (String view : VIEWS) {
        String name = schema + VIEWS.indexOf(view);
        String query = view.replace("@", schema);
        for (String read :
            List.of("SELECT * FROM %s v", "SELECT total FROM %s v WHERE day = :open")) {
          questions.add(new Question(read.formatted(name), read.formatted("(" + query + ")")));
        }
      }
    }
    questions.add(
        new Question("SELECT day, count(*) FROM keys.deals d WHERE day >= :open GROUP BY 1"));
    return questions;
  }

  private static Question dated(Question question, RandomHistory history) {
    String day = "'" + history.firstOpenDay() + "'";
    return new Question(
        question.sql.replace(":open", day), question.spelledOut.replace(":open", day));
  }

  private void compareLive(Readers readers, Question question, DealModel now, DealModel ofBlock)
      throws SQLException {
    Sql.execute(readers.cached, "RESET winnow.as_of");
    assertThat(answer(readers.cached, question.sql))
        .as("%s, live at %d", question.sql, now.watermark())
        .isEqualTo(expected(readers, question, now));

    List<String> inBlock = answer(readers.block, question.sql);
    Sql.execute(readers.block, "ROLLBACK TO sound");
    compare(inBlock, readers, question, now, ofBlock);
  }

  /** Rows may be freed between the two reads, so the cached one came first. */
  private void compare(
      List<String> cached, Readers readers, Question question, DealModel now, DealModel then)
      throws SQLException {
    Sql.execute(readers.plain, "SET winnow.as_of = " + then.watermark());
    List<String> plain = answer(readers.plain, question.sql);
    List<String> expected = expected(readers, question, then);
    assertThat(plain)
        .as("%s, without caches at %d", question.sql, then.watermark())
        .isIn(expected, then.floor() < now.floor() ? EXPIRED : expected);
    assertThat(cached)
        .as("%s, with caches at %d", question.sql, then.watermark())
        .isIn(expected, plain);
  }

  private List<String> expected(Readers readers, Question question, DealModel model)
      throws SQLException {
    Asked asked = new Asked(question.spelledOut, model.watermark());
    List<String> rows = modelled.get(asked);
    if (rows == null) {
      String ofConstants =
          TABLE.matcher(asked.sql).replaceAll(table -> model.rowsOf(table.group(1)));
      rows = Sql.rows(readers.plain, ofConstants).stream().sorted().toList();
      modelled.put(asked, rows);
    }
    return rows;
  }

  private static List<String> answer(Connection reader, String sql) throws SQLException {
    try {
      return Sql.rows(reader, sql).stream().sorted().toList();
    } catch (SQLException refused) {
      if (EXPIRED.contains(refused.getSQLState())) {
        return EXPIRED;
      }
      throw new SQLException(sql + ": " + refused.getMessage(), refused);
    }
  }
}
