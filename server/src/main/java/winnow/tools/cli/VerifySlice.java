package winnow.tools.cli;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.query.exec.function.KeyShares;

/**
 * The keys of one table in the shares {@code [from, to)}, which are judged anew together. The nodes
 * group the raw rows by key as for any query, with a shuffle that spills, so the key index has no
 * part in it and only the totals come back.
 */
record VerifySlice(String table, List<String> key, int from, int to) {
  private static final int EXAMPLES = 10;

  /** The lowest number is doubled, and is odd if its row is excluded. */
  private static final String OF_KEY =
      "count(*) AS sent, count(*) FILTER (WHERE NOT _excluded) AS shown,"
          + " min(_seq * 2 + CASE WHEN _excluded THEN 1 ELSE 0 END) AS lowest";

  private static final String WRONG = "shown <> 1 OR lowest % 2 = 1";

  /**
   * What was found.
   *
   * @param served how many rows an ordinary read counts, and how many winners have expired
   */
  record Finding(long rows, long keys, long wrongKeys, long served, List<String> examples) {
    static final Finding NONE = new Finding(0, 0, 0, 0, List.of());

    Finding plus(Finding other) {
      List<String> both = new ArrayList<>(examples);
      other.examples.stream().limit(EXAMPLES - both.size()).forEach(both::add);
      return new Finding(
          rows + other.rows,
          keys + other.keys,
          wrongKeys + other.wrongKeys,
          served + other.served,
          both);
    }
  }

  Finding audit(Connection open, ListedTable listed, long watermark) throws SQLException {
    try (Statement statement = open.createStatement()) {
      VerifyPlan.readAt(statement, watermark);
      statement.execute("SET winnow.cache = off");
      String name = Identifiers.quote(table);
      while (true) {
        // Rows may have expired since the audit's watermark, and more may while it reads.
        long floor = listed.number(open, "floor");
        try {
          return audit(statement, "keys." + name, "public." + name, floor)
              .plus(new Finding(0, 0, 0, 0, LatestAudit.faults(statement, this, listed, floor)));
        } catch (SQLException failure) {
          if (!ExpiryBound.EXPIRED.code().equals(failure.getSQLState())
              || listed.number(open, "floor") <= floor) {
            throw failure;
          }
        }
      }
    }
  }

  /**
   * Compares a relation that has the key, {@code _seq} and {@code _excluded} with its winners.
   * Those below the floor have expired.
   */
  Finding audit(Statement statement, String raw, String winners, long floor) throws SQLException {
    String keys = key.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
    // An expired loser can outlast the stub of its winner, once their period is closed.
    String isWrong =
        floor == 0 ? WRONG : "(" + WRONG + ") AND (shown > 0 OR last >= " + floor + ")";
    String source =
        (floor == 0 ? "" : ", max(_seq) AS last")
            + " FROM "
            + raw
            + filter()
            + " GROUP BY "
            + keys
            + ") AS per_key";
    String unexpired =
        floor == 0 ? "" : (filter().isEmpty() ? " WHERE" : " AND") + " _seq >= " + floor;
    long served = numbers(statement, "SELECT count(*) FROM " + winners + filter() + unexpired)[0];
    long[] found =
        numbers(
            statement,
            "SELECT sum(sent), count(*), count(*) FILTER (WHERE "
                + isWrong
                + "), count(*) FILTER (WHERE lowest < %s) FROM (SELECT ".formatted(2 * floor)
                + OF_KEY
                + source);

    List<String> examples = new ArrayList<>();
    if (found[2] > 0) {
      String named = "SELECT concat_ws(', ', " + keys + ") AS named, " + OF_KEY + source;
      try (ResultSet wrong =
          statement.executeQuery(
              "SELECT * FROM ("
                  + named
                  + " WHERE "
                  + isWrong
                  + " ORDER BY lowest LIMIT "
                  + EXAMPLES)) {
        while (wrong.next()) {
          examples.add(describe(wrong));
        }
      }
    }
    return new Finding(found[0], found[1], found[2], served + found[3], examples);
  }

  String filter() {
    return to - from == KeyShares.SHARES
        ? ""
        : IntStream.range(0, key.size())
                .mapToObj(at -> "key_share(" + Identifiers.quote(key.get(at)) + ", " + at + ")")
                .collect(Collectors.joining(" + ", " WHERE (", ")"))
            + (" % " + KeyShares.SHARES + " BETWEEN " + from + " AND " + (to - 1));
  }

  private static String describe(ResultSet key) throws SQLException {
    long lowest = key.getLong("lowest");
    return "key (%s): row %s should be its one winner; %s rows are shown, %s"
        .formatted(
            key.getString("named"),
            lowest / 2,
            key.getLong("shown"),
            lowest % 2 == 0 ? "that one among them" : "and that one is excluded");
  }

  private static long[] numbers(Statement statement, String query) throws SQLException {
    try (ResultSet row = statement.executeQuery(query)) {
      row.next();
      long[] numbers = new long[row.getMetaData().getColumnCount()];
      for (int column = 0; column < numbers.length; column++) {
        numbers[column] = row.getLong(column + 1);
      }
      return numbers;
    }
  }
}
