package winnow.lab.heavy;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.List;
import winnow.lab.larchmere.Spelling;

/** The heavy queries on Larchmere's trades. Each is checked by others that take another plan. */
final class HeavyQueries {
  private static final String NET = "sum(CASE WHEN side = 'BUY' THEN %1$s ELSE -%1$s END)";
  private static final String NETS =
      NET.formatted("quantity") + " AS q, " + NET.formatted("amount") + " AS a";
  private static final String SUMS = "count(*), sum(quantity), sum(amount)";
  private static final int JOIN_SHARE = 10;
  private static final long NEW_ROWS = 100_000;

  private final Stopwatch watch;
  private final long dayRows;
  private final LocalDateTime first;
  private final long rowsPerDay;

  HeavyQueries(Stopwatch watch, long dayRows) throws SQLException {
    this.watch = watch;
    this.dayRows = dayRows;
    first = Spelling.midnight(0);
    rowsPerDay = Math.max(1, count(days(0, 1)));
  }

  void run() throws SQLException {
    long large = Math.max(1, Math.round((double) dayRows / (double) rowsPerDay));
    String day = days(0, large);
    System.out.printf("%,d rows, of which %,d are in the large day%n", count("true"), count(day));
    differing();
    reports(day);
    netting("a small day", days(1, 1));
    netting("the large day", day);
    latest();
    history();
    keys(day, Math.max(1, large / JOIN_SHARE));
    following();
  }

  /** A resend differs exactly when it came through another feed than its winner. */
  private void differing() {
    watch.time(
        "resends that differ",
        "SELECT count(*) FILTER (WHERE _differs), count(*) FROM excluded.trades",
        rows -> {
          String some = " WHERE e._seq < 20000000";
          return field(rows, 1).equals(one("SELECT count(*) FROM excluded.trades"))
              && one("SELECT count(*) FROM excluded.trades e" + some + " AND _differs")
                  .equals(
                      one(
                          "SELECT count(*) FROM excluded.trades e JOIN trades t USING (trade_id)"
                              + some
                              + " AND t._seq < 20000000 AND t.feed_id <> e.feed_id"));
        });
  }

  private void reports(String day) {
    watch.time(
        "R1",
        "SELECT count(*), sum(amount) FROM trades",
        rows -> field(rows, 1).equals(one("SELECT sum(amount + 0) FROM trades")));
    watch.time(
        "R2, the large day",
        "SELECT symbol, " + SUMS + " FROM trades WHERE " + day + " GROUP BY 1 ORDER BY 1",
        rows -> total(rows, 3).equals(one("SELECT sum(amount + 0) FROM trades WHERE " + day)));
  }

  private void netting(String what, String day) {
    String groups =
        "SELECT account, symbol, " + NETS + " FROM trades WHERE " + day + " GROUP BY 1, 2";
    String first100 =
        "SELECT * FROM (" + groups + ") g ORDER BY a%s DESC, account, symbol LIMIT 100";
    watch.time(
        "R3, " + what,
        first100.formatted(""),
        rows -> rows.equals(watch.rows(first100.formatted(" + 0"))));
    watch.time(
        "all groups, " + what,
        "SELECT sum(q), sum(a), count(*) FROM (" + groups + ") g",
        rows ->
            rows.getFirst().startsWith(one("SELECT " + NETS + " FROM trades WHERE " + day) + "|"));
  }

  private void latest() {
    watch.time(
        "the latest 100",
        "SELECT * FROM trades ORDER BY business_time DESC, trade_id LIMIT 100",
        rows -> {
          String last = "'" + field(rows.reversed(), 2) + "'";
          return count("business_time > " + last)
                  == rows.stream().filter(row -> !last.contains(field(List.of(row), 2))).count()
              && rows.size() == 100;
        });
    watch.time(
        "max of time",
        "SELECT max(business_time) FROM trades",
        rows ->
            count("business_time > '" + rows.getFirst() + "'") == 0
                && count("business_time = '" + rows.getFirst() + "'") > 0);
  }

  private void history() throws SQLException {
    watch.time(
        "by day and side",
        "SELECT date_trunc('day', business_time), side, count(*), sum(amount) FROM trades GROUP BY 1, 2 ORDER BY 1, 2",
        rows ->
            (total(rows, 2) + "|" + total(rows, 3))
                .equals(one("SELECT count(*), sum(amount) FROM trades")));
    for (int rank : new int[] {0, 1000}) {
      String account =
          "SELECT "
              + SUMS
              + " FROM trades WHERE account = '"
              + one(
                  "SELECT account FROM trades WHERE _seq < 1000000 GROUP BY 1 ORDER BY count(*) DESC, 1 OFFSET "
                      + rank
                      + " LIMIT 1")
              + "'";
      Stopwatch.Check sidesAddUp =
          _ ->
              total(
                      watch.rows(
                          account
                              + " AND side = 'BUY' UNION ALL "
                              + account
                              + " AND side = 'SELL'"),
                      2)
                  .equals(field(watch.rows(account), 2));
      watch.time("R5, account " + rank, account, sidesAddUp);
      watch.time("account " + rank + " and a side", account + " AND side = 'BUY'", sidesAddUp);
    }
  }

  private void keys(String day, long joinedDays) {
    String joined = days(0, joinedDays);
    String side = "(SELECT trade_id, amount FROM trades WHERE " + joined + " AND quantity %s)";
    watch.time(
        "full join by key",
        "SELECT count(*), count(*) FILTER (WHERE a.amount IS DISTINCT FROM b.amount) FROM "
            + side.formatted("> 10")
            + " a FULL JOIN "
            + side.formatted("<= 9990")
            + " b USING (trade_id)",
        rows ->
            rows.getFirst()
                .equals(
                    count(joined) + "|" + count(joined + " AND quantity NOT BETWEEN 11 AND 9990")));
    watch.time(
        "count of distinct keys",
        "SELECT count(*), count(DISTINCT trade_id) FROM trades WHERE " + day,
        rows -> rows.getFirst().equals(count(day) + "|" + count(day)));
    watch.time(
        "distinct accounts by symbol",
        "SELECT symbol, count(DISTINCT account), count(*) FROM trades WHERE "
            + joined
            + " GROUP BY 1 ORDER BY 1",
        rows ->
            (total(rows, 1) + "|" + total(rows, 2))
                .equals(
                    one(
                        "SELECT count(*), sum(n) FROM (SELECT count(*) AS n FROM trades WHERE "
                            + joined
                            + " GROUP BY account, symbol) g")));
  }

  private void following() throws SQLException {
    String since = "_seq >= " + (watch.number("SELECT watermark()") - NEW_ROWS);
    watch.time(
        "new since a watermark",
        "SELECT feed_id, count(*) FROM trades WHERE " + since + " GROUP BY 1 ORDER BY 1",
        rows -> total(rows, 1).equals(String.valueOf(count(since))));
    String after =
        "trade_id > '"
            + one("SELECT min(trade_id) FROM trades WHERE _seq BETWEEN 1000000 AND 1001000")
            + "'";
    watch.time(
        "a page by key",
        "SELECT * FROM trades WHERE " + after + " ORDER BY trade_id LIMIT 100",
        rows -> count(after + " AND trade_id || '' <= '" + field(rows.reversed(), 1) + "'") == 100);
  }

  private String days(long from, long count) {
    return "business_time >= '%s' AND business_time < '%s'"
        .formatted(first.plusDays(from), first.plusDays(from + count));
  }

  private long count(String condition) throws SQLException {
    return watch.number("SELECT count(*) FROM trades WHERE " + condition);
  }

  private String one(String sql) throws SQLException {
    return watch.rows(sql).getFirst();
  }

  /** Of the first row. */
  private static String field(List<String> rows, int position) {
    return Splitter.on('|').splitToList(rows.getFirst()).get(position);
  }

  private static String total(List<String> rows, int position) {
    return rows.stream()
        .map(row -> new BigDecimal(field(List.of(row), position)))
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .toPlainString();
  }
}
