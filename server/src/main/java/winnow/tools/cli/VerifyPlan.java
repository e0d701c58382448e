package winnow.tools.cli;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.query.exec.function.KeyShares;

/**
 * What one audit covers.
 *
 * @param from with {@code to}, the shares of the key space
 */
record VerifyPlan(long cluster, int from, int to, List<VerifyPlan.Subject> tables) {
  private static final Pattern SHARE =
      Pattern.compile("([0-9]{1,3}(?:\\.[0-9])?)%|([0-9]{1,4})/([0-9]{1,4})");

  private static final String KEY_COLUMNS =
      """
      SELECT t.name, t.watermark, raw_rows + expired_rows, (SELECT count(*) FROM sys.nodes), cluster_id,
        c.name, key_position
      FROM sys.tables t JOIN sys.columns c ON table_name = t.name, sys.coverage
      WHERE key_position > 0 ORDER BY t.name, key_position DESC""";

  /** A slice is what a failure may cost, and what the nodes spill at once. */
  private static final long SLICE_ROWS_PER_NODE = 8_000_000;

  /** Each slice reads all keys again. */
  private static final int MOST_SLICES = 32;

  /** A table, with the rows that the ledger has numbered below the watermark. */
  record Subject(String name, long watermark, long rawRows, List<VerifySlice> slices) {
    /** Whether a table that now has this name still has the key and the rows that were planned. */
    private boolean isStill(Subject now, @Nullable ListedTable listed, Statement statement)
        throws SQLException {
      if (!now.slices.getFirst().key().equals(slices.getFirst().key())
          || listed == null
          || listed.number(statement.getConnection(), "named_since") > watermark) {
        return false;
      }
      readAt(statement, watermark);
      try (ResultSet count =
          statement.executeQuery("SELECT count(*) FROM keys." + Identifiers.quote(name))) {
        return count.next() && addsUp(statement.getConnection(), listed, count.getLong(1));
      }
    }

    /** Whether these are all its rows, but for any whose stubs have been removed by now. */
    boolean addsUp(Connection open, ListedTable listed, long rows) throws SQLException {
      return rows == rawRows
          || (rows < rawRows && rows >= rawRows - listed.number(open, "forgotten_rows"));
    }
  }

  /** Shares {@code [from, to)}. */
  record Share(int from, int to) {
    static Share parse(String text) {
      Matcher form = SHARE.matcher(text);
      int all = KeyShares.SHARES;
      if (form.matches() && form.group(1) != null) {
        int width = (int) Math.round(Double.parseDouble(form.group(1)) * all / 100);
        if (width >= 1 && width <= all) {
          int from = ThreadLocalRandom.current().nextInt(all - width + 1);
          return new Share(from, from + width);
        }
      } else if (form.matches()) {
        int one = Integer.parseInt(form.group(2));
        int of = Integer.parseInt(form.group(3));
        if (one >= 1 && one <= of && of <= all) {
          return new Share((one - 1) * all / of, one * all / of);
        }
      }
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "--share is from 0.1% to 100%, or I/N for the Ith of up to " + all + " equal shares");
    }
  }

  static VerifyPlan of(Connection open, List<String> names, Share share) throws SQLException {
    try (Statement statement = open.createStatement()) {
      // The sys tables show this node's own state, which a linearizable read brings up to date.
      statement.execute("SELECT watermark()");
      if (names.isEmpty()) {
        // Any other role sees only some of the tables.
        statement.execute("CALL sys.require_reader()");
      }
      long cluster = 0;
      List<Subject> tables = new ArrayList<>();
      List<String> key = new ArrayList<>();
      // One statement sees one catalog, so no table is missed while it changes its name.
      try (ResultSet row = statement.executeQuery(KEY_COLUMNS)) {
        while (row.next()) {
          String name = row.getString(1);
          cluster = row.getLong(5);
          key.addFirst(row.getString(6));
          if (row.getInt(7) == 1) {
            if (names.isEmpty() || names.contains(name)) {
              List<VerifySlice> slices = slices(name, key, share, row.getLong(3) / row.getLong(4));
              tables.add(new Subject(name, row.getLong(2), row.getLong(3), slices));
            }
            key = new ArrayList<>();
          }
        }
      }
      for (String name : names) {
        if (tables.stream().noneMatch(table -> table.name.equals(name))) {
          throw new WinnowException(SqlState.UNDEFINED_TABLE, "there is no table " + name);
        }
      }
      return new VerifyPlan(cluster, share.from, share.to, tables);
    }
  }

  /**
   * This plan for today's tables. Those that were made or renamed since are planned anew, for the
   * same shares.
   */
  VerifyPlan updated(Connection open, List<String> names) throws SQLException {
    List<Subject> current = new ArrayList<>();
    List<Subject> now = of(open, names, new Share(from, to)).tables;
    Map<String, ListedTable> listed = ListedTable.all(open);
    try (Statement statement = open.createStatement()) {
      for (Subject table : now) {
        Subject planned =
            tables.stream().filter(old -> old.name.equals(table.name)).findAny().orElse(null);
        current.add(
            planned != null && planned.isStill(table, listed.get(table.name), statement)
                ? planned
                : table);
      }
    }
    return new VerifyPlan(cluster, from, to, current);
  }

  /** An audit allows for keys that are forgotten meanwhile. */
  static void readAt(Statement statement, long watermark) throws SQLException {
    statement.execute("SET winnow.as_of = " + watermark);
    statement.execute("SET winnow.check_positions = off");
  }

  boolean isWhole() {
    return to - from == KeyShares.SHARES;
  }

  private static List<VerifySlice> slices(
      String table, List<String> key, Share share, long rowsPerNode) {
    int width = share.to - share.from;
    long wanted = Math.ceilDiv(rowsPerNode * width / KeyShares.SHARES, SLICE_ROWS_PER_NODE);
    int count = Math.clamp(wanted, 1, Math.min(width, MOST_SLICES));
    List<VerifySlice> slices = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      slices.add(
          new VerifySlice(
              table, key, share.from + width * i / count, share.from + width * (i + 1) / count));
    }
    return slices;
  }
}
