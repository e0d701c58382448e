package winnow.lab.promises;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.postgresql.PGConnection;
import winnow.lab.cluster.Sql;
import winnow.lab.promises.History.Read;
import winnow.lab.promises.Query.View;

/** Asks queries on one connection, and records each. A failure is recorded and thrown on. */
record Reader(History history, String table, Connection connection, int node) {
  private static final int SAMPLE_ROWS = 3;
  private static final int SCAN_ROWS = 1500;
  private static final int KEY_RANGE_IDS = 40;
  private static final int RECENT_KEYS = 3000;
  private static final int JOIN_ROWS = 200;
  private static final int GROUPED_ROWS = 10_000;
  private static final int TOP_ONE_IN = 12;
  private static final int FETCH_ROWS = 400;

  /** Recorded as the watermark of an answer whose rows disagree about it. */
  static final long MIXED_WATERMARKS = -2;

  /** How an answer is fetched. */
  enum Way {
    SELECT,
    COPY,
    /** A piece at a time, within a transaction. */
    CURSOR,
    /** As CSV, from the same node's HTTP port. */
    HTTP
  }

  /** Gives an answer's rows, in a list that may be changed. */
  interface Fetch {
    List<String> rows() throws SQLException;
  }

  long watermark() throws SQLException {
    return ask(new Query.Watermark(), Way.SELECT, 0, -1, -1);
  }

  void askAny(RandomGenerator random, int keys, boolean plainHttp) throws SQLException {
    askSomehow(random, watermark -> anyQuery(random, watermark, keys), plainHttp);
  }

  /** Half are asked without the cache, which would hide how the holders work out an answer. */
  void askSums(RandomGenerator random, boolean plainHttp) throws SQLException {
    Sql.execute(connection, "SET winnow.cache = " + (random.nextBoolean() ? "on" : "off"));
    askSomehow(
        random,
        watermark ->
            random.nextInt(TOP_ONE_IN) == 0
                ? new TopWrites(anyView(random), random.nextBoolean())
                : Sums.draw(random, anyView(random), watermark, history.writes.size()),
        plainHttp);
  }

  /** Reads by any path: live, within a transaction, or as of an earlier watermark. */
  private void askSomehow(RandomGenerator random, LongFunction<Query> queryAt, boolean plainHttp)
      throws SQLException {
    int mode = random.nextInt(5);
    Way way =
        switch (random.nextInt(8)) {
          case 0 -> Way.COPY;
          case 1, 2 -> mode == 0 ? Way.CURSOR : plainHttp ? Way.HTTP : Way.SELECT;
          default -> Way.SELECT;
        };
    if (mode == 0) {
      Sql.execute(connection, "BEGIN");
    }
    long now = watermark();
    if (mode == 0) {
      Query query = queryAt.apply(now);
      ask(query, way, now, now, -1);
      Sql.execute(connection, "COMMIT");
    } else if (mode == 1) {
      long then = Math.max(0, now - random.nextLong(1 + (random.nextBoolean() ? now : 5000)));
      long pinned = Moments.choose(this, String.valueOf(then), then, history.numbers);
      ask(queryAt.apply(pinned), way, pinned, pinned, -1);
      Sql.execute(connection, "RESET winnow.as_of");
    } else {
      ask(queryAt.apply(now), way, now, -1, -1);
    }
  }

  private static View anyView(RandomGenerator random) {
    return View.values()[random.nextInt(5) % 3];
  }

  private Query anyQuery(RandomGenerator random, long watermark, int keys) {
    View view = anyView(random);
    boolean recent = random.nextBoolean();
    int key = recent ? Math.max(0, keys - random.nextInt(RECENT_KEYS)) : random.nextInt(keys + 1);
    long from = recent ? Math.max(0, watermark - SCAN_ROWS / 2) : random.nextLong(watermark + 1);
    return switch (random.nextInt(9)) {
      case 0, 1 -> new Query.Totals(view, random.nextBoolean(), random.nextInt(3) == 0);
      case 2 -> new Query.Scan(view, from, from + SCAN_ROWS);
      case 3 ->
          new Query.KeyRange(history.ids, key / Write.VENUES, key / Write.VENUES + KEY_RANGE_IDS);
      case 4 -> new Query.Newest(view);
      case 5 -> new Query.WinnersOf(from, from + JOIN_ROWS);
      case 6 -> new Query.RepeatedKeys(history.ids, view, from, from + GROUPED_ROWS);
      default -> new Query.LookUp(history.ids, key);
    };
  }

  /**
   * Returns the answer's watermark.
   *
   * @param atLeast a watermark that this connection has seen, to stand in when there are no rows
   */
  long ask(Query query, Way way, long atLeast, long pinned, int ownWrite) throws SQLException {
    Fetch fetch =
        () ->
            switch (way) {
              case SELECT -> select(query);
              case COPY -> copyOut(query.sql(table));
              case CURSOR -> fetch(query.sql(table));
              case HTTP -> post(query.sql(table), pinned);
            };
    return record(history, node, query, fetch, atLeast, pinned, ownWrite);
  }

  /** As {@link #ask}, for an answer that is fetched in any way. */
  static long record(
      History history, int node, Query query, Fetch fetch, long atLeast, long pinned, int ownWrite)
      throws SQLException {
    long sent = System.nanoTime();
    List<String> rows;
    try {
      rows = fetch.rows();
    } catch (SQLException failure) {
      history.reads.add(
          new Read(
              query,
              node,
              sent,
              System.nanoTime(),
              Clients.error(failure),
              -1,
              pinned,
              -1,
              List.of(),
              0));
      throw failure;
    }
    long ended = System.nanoTime();
    long[] watermarks =
        rows.stream()
            .mapToLong(row -> Long.parseLong(row.substring(row.lastIndexOf('|') + 1)))
            .distinct()
            .toArray();
    long watermark =
        rows.isEmpty() ? atLeast : watermarks.length == 1 ? watermarks[0] : MIXED_WATERMARKS;
    rows.replaceAll(row -> row.substring(0, row.lastIndexOf('|')));
    List<String> sample = new ArrayList<>(rows.subList(0, Math.min(SAMPLE_ROWS, rows.size())));
    if (rows.size() > SAMPLE_ROWS) {
      sample.add("of " + rows.size());
    }
    // With no rows there is no telling which watermark was used, only that it was not lower.
    long fixed = rows.isEmpty() ? atLeast : pinned;
    history.reads.add(
        new Read(
            query, node, sent, ended, "", watermark, fixed, ownWrite, sample, Query.digest(rows)));
    return watermark;
  }

  /** Half of all look-ups have their key as parameters, which the server plans in another way. */
  private List<String> select(Query query) throws SQLException {
    if (!(query instanceof Query.LookUp(Ids ids, int key)) || key % 2 == 0) {
      return Sql.rows(connection, query.sql(table));
    }
    try (PreparedStatement lookUp =
        connection.prepareStatement(View.WINNERS.select(table) + " WHERE venue = ? AND id = ?")) {
      lookUp.setString(1, Write.venue(key));
      if (ids == Ids.NUMBER) {
        lookUp.setLong(2, key / Write.VENUES);
      } else {
        lookUp.setString(2, ids.value(key / Write.VENUES));
      }
      try (ResultSet result = lookUp.executeQuery()) {
        return Sql.rows(result);
      }
    }
  }

  private List<String> fetch(String sql) throws SQLException {
    Sql.execute(connection, "DECLARE pieces CURSOR FOR " + sql);
    List<String> rows = new ArrayList<>();
    List<String> piece;
    do {
      piece = Sql.rows(connection, "FETCH " + FETCH_ROWS + " FROM pieces");
      rows.addAll(piece);
    } while (!piece.isEmpty());
    return rows;
  }

  private List<String> post(String sql, long pinned) throws SQLException {
    String path = pinned < 0 ? "/query" : "/query?winnow.as_of=" + pinned;
    List<String> rows =
        fromCsv(
            Http.post(
                connection,
                path,
                Map.of("Accept", "text/csv"),
                sql.getBytes(StandardCharsets.UTF_8)));
    rows.removeFirst();
    return rows;
  }

  static List<String> fromCsv(String csv) {
    return new ArrayList<>(csv.replace(',', '|').lines().toList());
  }

  private List<String> copyOut(String sql) throws SQLException {
    StringWriter text = new StringWriter();
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (" + sql + ") TO STDOUT (FORMAT csv)", text);
    } catch (IOException failure) {
      throw new SQLException(failure.getMessage(), "08006", failure);
    }
    return fromCsv(text.toString());
  }
}
