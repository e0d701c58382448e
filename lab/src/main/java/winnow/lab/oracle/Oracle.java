package winnow.lab.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.lab.cluster.Sql;
import winnow.lab.oracle.Queries.Case;

/** Asks Winnow and PostgreSQL the same queries on the same winners, and reports the differences. */
final class Oracle {
  /** How one comparison ended. */
  enum Verdict {
    SAME_ROWS,
    SAME_ERROR,
    /** A value failed in one server only, on a row that SQL lets a server skip. */
    UNDECIDED,
    /** Either server said that it does not support the query, or PostgreSQL took too long. */
    REFUSED,
    DIFFERENT
  }

  private static final List<String> ZONES = List.of("UTC", "America/New_York", "Asia/Kolkata");
  private static final String NOT_SUPPORTED = "0A000";
  private static final int QUERIES_PER_JOIN = 6;
  private static final String TIMED_OUT = "57014";

  private final Connection winnow;
  private final Connection postgres;
  private final Map<Verdict, Integer> counts = new TreeMap<>();
  private final Consumer<String> onDifference;

  Oracle(Connection winnow, Connection postgres, Consumer<String> onDifference) {
    this.onDifference = onDifference;
    this.winnow = winnow;
    this.postgres = postgres;
  }

  /** The lines of a resource, without blank ones and comments. */
  static List<String> lines(String resource) {
    try (InputStream in = Objects.requireNonNull(Oracle.class.getResourceAsStream(resource))) {
      return linesOf(new String(in.readAllBytes(), UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static List<String> linesOf(String text) {
    return text.lines().filter(line -> !line.isBlank() && !line.startsWith("--")).toList();
  }

  /** Replaces the tables in both servers. The seed also chooses the time zone. */
  void load(long seed) throws SQLException {
    setBoth("TIME ZONE '" + ZONES.get(Math.floorMod(seed, ZONES.size())) + "'");
    Sql.execute(postgres, "SET jit = off");
    Sql.execute(winnow, "SET statement_timeout = '20s'");
    Dataset.load(winnow, postgres, seed);
  }

  /** Compares the queries of {@code queries.sql} and {@code books.sql}. */
  void compareWritten() throws SQLException {
    compareWritten(lines("queries.sql"));
    compareWritten(lines("books.sql"));
  }

  /** None of these may be refused. One that ends with a semicolon has its order compared too. */
  void compareWritten(List<String> queries) throws SQLException {
    for (String sql : queries) {
      Answer expected = Answer.of(postgres, sql);
      String difference = Answer.of(winnow, sql).differenceFrom(expected, sql.endsWith(";"));
      Verdict same = expected.failed() ? Verdict.SAME_ERROR : Verdict.SAME_ROWS;
      note(difference.isEmpty() ? same : Verdict.DIFFERENT, sql, difference);
    }
  }

  void compareGenerated(long seed, int count) throws SQLException {
    Queries queries = new Queries(seed);
    for (int i = 0; i < count; i++) {
      compare(queries.next(), 1);
    }
    compareJoins(seed, count / QUERIES_PER_JOIN);
  }

  void compareJoins(long seed, int count) throws SQLException {
    JoinQueries joins = new JoinQueries(seed);
    for (int i = 0; i < count; i++) {
      compare(new Case(joins.next(), false, true), 1);
    }
  }

  /**
   * Asks the same queries of a table each time that it has grown, which tests the cache too, and
   * then at an earlier watermark.
   */
  void compareGrowing(long seed, int rows, int count) throws SQLException {
    Flow flow = new Flow(winnow, postgres, seed);
    FlowQueries source = new FlowQueries(seed, flow.firstSeq(), rows);
    List<String> queries = Stream.generate(source::next).limit(count).toList();
    flow.grow(rows / 2);
    flow.addColumns();
    for (int more : List.of(rows / 4, rows - rows / 2 - rows / 4 - 1, 1)) {
      flow.grow(more);
      compareWritten(queries);
    }
    for (String sql : queries) {
      long seq = source.anySeq();
      Sql.execute(winnow, "SET winnow.as_of = " + seq);
      Sql.execute(postgres, "SET winnow.as_of = " + flow.watermarkAt(seq));
      compareWritten(List.of(sql));
    }
    setBoth("winnow.as_of = ''");
  }

  /** Compares the queries of {@code groupings.sql}, on a table of so many rows. */
  void compareGroupings(long seed, int rows) throws SQLException {
    Sql.execute(winnow, "SET statement_timeout = 0");
    Groupings.load(winnow, postgres, seed, rows);
    compareWritten(lines("groupings.sql"));
  }

  /** Compares so many {@link Crossings}, on tables of so many rows. */
  void compareCrossings(long seed, int rows, int count) throws SQLException {
    Sql.execute(postgres, "SET jit = off");
    Crossings crossings = new Crossings(seed);
    crossings.load(winnow, postgres, rows);
    for (String sql : crossings.queries(count)) {
      compare(new Case(sql, false, true), 5);
    }
  }

  private void setBoth(String setting) throws SQLException {
    Sql.execute(winnow, "SET " + setting);
    Sql.execute(postgres, "SET " + setting);
  }

  /**
   * A generated query may be too dear to run, so it is left out if PostgreSQL needs longer than the
   * limit. Nothing else has a limit there, since a busy machine would turn it into a failure.
   */
  private void compare(Case query, int limitSeconds) throws SQLException {
    Answer expected = Answer.of(postgres, query.sql(), limitSeconds);
    if (expected.state().equals(TIMED_OUT) || expected.state().equals(NOT_SUPPORTED)) {
      note(Verdict.REFUSED, query.sql(), "");
      return;
    }
    Answer actual = Answer.of(winnow, query.sql());
    String difference = actual.differenceFrom(expected, query.ordered());
    note(verdict(query, expected, actual, difference), query.sql(), difference);
  }

  private static Verdict verdict(Case query, Answer expected, Answer actual, String difference) {
    if (difference.isEmpty()) {
      return expected.failed() ? Verdict.SAME_ERROR : Verdict.SAME_ROWS;
    }
    if (actual.state().equals(NOT_SUPPORTED) && !query.total()) {
      return Verdict.REFUSED;
    }
    boolean both = expected.failedOnData() && actual.failedOnData();
    boolean one =
        expected.failed() ? expected.failedOnData() && !actual.failed() : actual.failedOnData();
    return both || (one && !query.total()) ? Verdict.UNDECIDED : Verdict.DIFFERENT;
  }

  private void note(Verdict verdict, String sql, String difference) {
    counts.merge(verdict, 1, Integer::sum);
    if (verdict == Verdict.DIFFERENT) {
      onDifference.accept(sql + "\n    " + difference);
    }
  }

  Map<Verdict, Integer> counts() {
    return counts;
  }
}
