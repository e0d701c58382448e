package winnow.tools.cli;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.function.KeyShares;

/**
 * What one audit covers.
 *
 * @param from with {@code to}, the shares of the key space
 */
record VerifyPlan(long cluster, int from, int to, List<VerifyPlan.Subject> tables) {
  private static final Pattern SHARE =
      Pattern.compile("([0-9]{1,3}(?:\\.[0-9])?)%|([0-9]{1,4})/([0-9]{1,4})");

  /** A slice is what a failure may cost, and what the nodes spill at once. */
  private static final long SLICE_ROWS_PER_NODE = 8_000_000;

  /** Each slice reads all keys again. */
  private static final int MOST_SLICES = 32;

  /** A table, with the rows that the ledger has numbered below the watermark. */
  record Subject(String name, long watermark, long rawRows, List<VerifySlice> slices) {}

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
      Map<String, List<String>> keys = keys(statement);
      for (String name : names) {
        if (!keys.containsKey(name)) {
          throw new WinnowException(SqlState.UNDEFINED_TABLE, "there is no table " + name);
        }
      }
      long cluster = 0;
      List<Subject> tables = new ArrayList<>();
      try (ResultSet row =
          statement.executeQuery(
              "SELECT name, t.watermark, raw_rows, (SELECT count(*) FROM sys.nodes), cluster_id"
                  + " FROM sys.tables t, sys.coverage ORDER BY name")) {
        while (row.next()) {
          String name = row.getString(1);
          List<String> key = keys.get(name);
          cluster = row.getLong(5);
          if (key != null && (names.isEmpty() || names.contains(name))) {
            List<VerifySlice> slices = slices(name, key, share, row.getLong(3) / row.getLong(4));
            tables.add(new Subject(name, row.getLong(2), row.getLong(3), slices));
          }
        }
      }
      return new VerifyPlan(cluster, share.from, share.to, tables);
    }
  }

  boolean isWhole() {
    return to - from == KeyShares.SHARES;
  }

  private static Map<String, List<String>> keys(Statement statement) throws SQLException {
    Map<String, List<String>> keys = new HashMap<>();
    try (ResultSet row =
        statement.executeQuery(
            "SELECT table_name, name FROM sys.columns WHERE key_position > 0 ORDER BY key_position")) {
      while (row.next()) {
        keys.computeIfAbsent(row.getString(1), _ -> new ArrayList<>()).add(row.getString(2));
      }
    }
    return keys;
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
