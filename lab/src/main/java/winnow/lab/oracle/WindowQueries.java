package winnow.lab.oracle;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import winnow.lab.cluster.Sql;

/**
 * Windows, best rows, quotients and long results, over a table of many batches. It has skewed keys,
 * ties, NULLs, some long texts, and a few amounts whose sums outgrow a long.
 */
final class WindowQueries {
  private static final List<String> KEYS =
      List.of(
          "account",
          "account",
          "symbol",
          "side",
          "ref",
          "made",
          "day",
          "qty",
          "price",
          "amount",
          "wide",
          "rate",
          "note",
          "final",
          "qty % 3",
          "lower(account)",
          "qty / 7.0",
          "trim_scale(price)",
          "made - day",
          "round(qty / 100.0, id % 3)");
  private static final List<String> AMOUNTS =
      List.of(
          "qty",
          "price",
          "amount",
          "wide",
          "price * qty",
          "id::bigint * 40000000000000",
          "CASE WHEN side = 'B' THEN -price ELSE price END",
          "CASE WHEN account < 'B' THEN price ELSE 0 END",
          "length(note)",
          "price / 3");
  private static final List<String> FRAMES =
      List.of(
          "",
          "ROWS UNBOUNDED PRECEDING",
          "ROWS 3 PRECEDING",
          "ROWS BETWEEN 5000 PRECEDING AND 4500 FOLLOWING",
          "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
          "ROWS BETWEEN 9 PRECEDING AND 1 PRECEDING",
          "GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
          "RANGE CURRENT ROW",
          "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING");

  private final Dice dice;

  private WindowQueries(long seed) {
    dice = new Dice(seed);
  }

  /** Fills the table in these servers, and returns so many queries of it. */
  static List<String> prepare(
      Connection winnow, Connection postgres, long seed, int rows, int count) throws SQLException {
    Sql.execute(postgres, "SET jit = off");
    for (String statement : table(seed, rows)) {
      Sql.execute(winnow, statement);
      Sql.execute(postgres, statement);
    }
    return Stream.generate(new WindowQueries(seed)::next).limit(count).toList();
  }

  /** Statements that make the same table in either server. */
  private static List<String> table(long seed, int rows) {
    return List.of(
        "DROP TABLE IF EXISTS fills",
        """
        CREATE TABLE fills (id int PRIMARY KEY, account text, symbol varchar(8), side char(2),
          ref uuid, made timestamp, day date, qty int, price numeric(12,4), amount numeric(18,2),
          wide numeric(30,6), rate float8, note text, final boolean)""",
        """
        INSERT INTO fills SELECT g,
          CASE WHEN a % 3 = 0 THEN 'house' WHEN a % 40 > 0 THEN 'ACCOUNT-' || b % (1 + a % 900) END,
          nullif('S' || b % 23, 'S7'), (CASE a % 5 WHEN 0 THEN NULL WHEN 1 THEN 'B' ELSE 'S' END),
          CASE WHEN b % 50 > 0 THEN md5((g / 3)::text)::uuid END,
          CASE WHEN b % 70 > 0 THEN timestamp '2026-03-02' + (g / 9 + a % 4) * interval '1 min' END,
          date '2026-03-02' + (g / 5000)::int, nullif(a % 201 - 100, 17), nullif(b % 4000, 5) / 8.0,
          CASE WHEN a % 3001 = 0 THEN 9999999999999999 ELSE (a - b) / 100.0 END,
          CASE WHEN b % 7001 = 0 THEN -1e22 + a ELSE nullif(a % 500, 1) / 64.0 END,
          CASE a % 9 WHEN 0 THEN '-0'::float8 WHEN 1 THEN 0 WHEN 2 THEN 'NaN' ELSE b % 900 / 7.0 END,
          CASE WHEN a % 700 = 0 THEN repeat('a "long", line ', 400) WHEN a % 4 > 0 THEN '' END || b % 9,
          nullif(b % 3, 2) = 1
        FROM (SELECT g, (g * g * 31 + g * SEED) % 1000003 AS a, (g * g * 17 + g + SEED) % 999983 AS b
          FROM generate_series(1::bigint, ROWS) g) drawn"""
            .replace("SEED", Integer.toString(Math.floorMod(seed * 7919, 1_000_000)))
            .replace("ROWS", Integer.toString(rows)));
  }

  private String next() {
    return switch (dice.between(0, 4)) {
      case 0, 1 -> bestRows();
      case 2, 3 -> window();
      default -> quotients();
    };
  }

  private String keys() {
    return String.join(", ", dice.several(1, 2, () -> dice.pick(KEYS)));
  }

  private String order() {
    return String.join(
        ", ",
        dice.several(
            1,
            2,
            () -> dice.pick(KEYS) + dice.pick("", " DESC", " NULLS FIRST", " DESC NULLS LAST")));
  }

  private String rows() {
    return dice.pick("fills", "fills", "fills WHERE qty > 0", "fills WHERE id % 50 = 0");
  }

  private String bestRows() {
    String keys = keys();
    String order = order() + dice.pick(", id", ", id DESC");
    String shown = dice.pick("*", "id", dice.pick(KEYS) + " AS shown");
    String first = dice.pick("n = 1", "n <= 1", "2 > n", "n = 1 AND q > 0");
    return switch (dice.between(0, 4)) {
      case 0 ->
          "SELECT count(*), sum(id), max(note) FROM (SELECT DISTINCT ON (%s) * FROM %s ORDER BY %s, %s) x"
              .formatted(keys, rows(), keys, order);
      case 1 ->
          "SELECT DISTINCT ON (%s) %s FROM %s ORDER BY %s, %s"
              .formatted(keys, shown, rows(), keys, order);
      case 2, 3 ->
          """
          SELECT * FROM (SELECT %s, qty AS q, row_number() OVER (PARTITION BY %s ORDER BY %s) AS n
            FROM %s) x WHERE %s"""
              .formatted(shown, keys, order, rows(), first);
      // Any of the tied rows may win, but all of its values must be that one's.
      default ->
          """
          SELECT count(*), sum(x.day - date '2026-01-01') FROM (SELECT *, row_number() OVER
            (PARTITION BY %s ORDER BY day DESC) AS n FROM fills) x JOIN fills f ON f.id = x.id
          WHERE n = 1 AND f.note IS NOT DISTINCT FROM x.note AND f.qty IS NOT DISTINCT FROM x.qty"""
              .formatted(keys);
    };
  }

  private String window() {
    String frame = dice.pick(FRAMES);
    String amount = dice.pick(AMOUNTS);
    // PostgreSQL adds up each frame anew when a row of the largest scale leaves it.
    if (amount.matches(".*(/|ELSE 0).*") && !frame.isEmpty()) {
      frame = "ROWS 3 PRECEDING";
    }
    String total =
        dice.pick("sum(%s)", "sum(%s)", "avg(%s)", "count(%s)", "count(*)").formatted(amount)
            + dice.pick("", "", " FILTER (WHERE final)");
    boolean byRows = frame.startsWith("ROWS");
    String other =
        byRows
            ? dice.pick("0", "row_number() OVER w", "lag(note) OVER w", "account")
            : dice.pick("0", "rank() OVER w", "dense_rank() OVER w", "note");
    return "SELECT id, %s OVER w AS a, %s AS b FROM %s WINDOW w AS (%s ORDER BY %s %s)"
        .formatted(
            dice.percent(15) ? "rank()" : total,
            other,
            rows(),
            dice.percent(15) ? "" : "PARTITION BY " + keys(),
            order() + (byRows ? ", id" : ""),
            frame);
  }

  private String quotients() {
    String quotient =
        "(%s) / nullif(%s, 0)"
            .formatted(dice.pick(AMOUNTS), dice.pick("qty", "price", "amount", "wide"));
    return dice.pick(
            "SELECT id, %1$s, round(%1$s, 2), trunc(%1$s, 5), ceil(%1$s), floor(%1$s) FROM %2$s",
            "SELECT sum(%1$s), round(min(%1$s), 30), round(max(%1$s), 30), avg(%1$s) FROM %2$s",
            "SELECT sum(%1$s), avg(price), round(avg(amount), 2) FROM %2$s GROUP BY %3$s",
            "SELECT id, %1$s AS q FROM %2$s ORDER BY q DESC NULLS LAST, id LIMIT 40;",
            "SELECT DISTINCT ON (account) id, %1$s AS q FROM %2$s ORDER BY account, q, id",
            "SELECT *, %1$s FROM %2$s ORDER BY id;")
        .formatted(quotient, rows(), keys());
  }
}
