package winnow.lab.oracle;

import java.util.ArrayList;
import java.util.List;

/**
 * Random joins of up to six inputs, on columns that overlap. They test the order of joins, and the
 * keys of one side narrowing the scans of the other, through groupings, windows and other joins.
 * None of them can fail.
 */
final class JoinQueries {
  /** Each has the columns {@code a} and {@code b} (integers), {@code d} (a date) and {@code s}. */
  private static final List<String> SOURCES =
      List.of(
          "SELECT id AS a, k AS b, d, s FROM t",
          "SELECT id AS a, i2 AS b, d, s FROM t",
          "SELECT i8 AS a, id AS b, d, s FROM t",
          "SELECT id AS a, edge AS b, d, s FROM t",
          "SELECT id AS a, k AS b, d, venue AS s FROM u",
          "SELECT id AS a, k AS b, date AS d, s FROM w",
          "SELECT id AS a, entry AS b, booked::date AS d, ccy AS s FROM bank",
          "SELECT id AS a, id AS b, booked::date AS d, ccy AS s FROM bank",
          "SELECT entry AS a, line AS b, value_date AS d, book AS s FROM ledger",
          "SELECT entry AS a, count(*) AS b, min(value_date) AS d, max(book) AS s FROM ledger GROUP BY entry",
          "SELECT entry AS a, row_number() OVER (PARTITION BY entry ORDER BY id) AS b, booked::date AS d, ccy AS s FROM bank",
          "SELECT id AS a, k AS b, d, s FROM t UNION ALL SELECT id, k, d, s FROM u",
          "SELECT bank.id AS a, t.id AS b, d, s FROM bank FULL JOIN t ON t.id = bank.entry",
          "SELECT g * 3 AS a, g % 7 AS b, DATE '2024-01-01' + g AS d, 'a' AS s FROM generate_series(1, 400) g");

  private final Dice dice;
  private int names;

  JoinQueries(long seed) {
    dice = new Dice(seed);
  }

  String next() {
    List<String> inputs = new ArrayList<>(List.of(name()));
    StringBuilder from = new StringBuilder(source(inputs.getFirst()));
    List<String> terms = new ArrayList<>();
    for (int more = dice.between(1, 5); more > 0; more--) {
      String name = name();
      String tie = tie(dice.pick(inputs), name);
      tie += dice.percent(25) ? " AND " + second(dice.pick(inputs), name) : "";
      tie += dice.percent(25) ? " AND " + filter(name) : "";
      if (dice.percent(25)) {
        terms.add(
            "%sEXISTS (SELECT FROM %s WHERE %s)"
                .formatted(dice.pick("", "NOT "), source(name), tie));
      } else {
        String kind = dice.percent(70) ? "" : dice.pick("LEFT", "LEFT", "RIGHT", "FULL");
        from.append(" %s JOIN %s ON %s".formatted(kind, source(name), tie));
        inputs.add(name);
      }
    }
    terms.addAll(dice.several(0, 2, () -> filter(dice.pick(inputs))));
    if (dice.percent(25)) {
      List<String> both = List.of(dice.pick(inputs), dice.pick(inputs));
      terms.add(
          "(%s AND %s OR %s AND %s)"
              .formatted(
                  filter(both.get(0)),
                  filter(both.get(1)),
                  filter(both.get(0)),
                  filter(both.get(1))));
    }
    String group = dice.pick(inputs) + dice.pick(".s", ".a", ".b");
    return "SELECT %s, count(*), sum(%s.a), %s FROM %s%s GROUP BY 1"
        .formatted(
            group,
            dice.pick(inputs),
            dice.pick("count(%s.b)", "max(%s.d)", "count(DISTINCT %s.a)")
                .formatted(dice.pick(inputs)),
            from,
            terms.isEmpty() ? "" : " WHERE " + String.join(" AND ", terms));
  }

  private String name() {
    return "x" + names++;
  }

  private String source(String name) {
    return "(" + dice.pick(SOURCES) + ") " + name;
  }

  private String tie(String old, String added) {
    return "%s.%s = %s.a".formatted(old, dice.pick("a", "a", "b"), added);
  }

  private String second(String old, String added) {
    return dice.pick(
            "%s.b = %s.b",
            "%s.d = %s.d", "%s.s = %s.s", "%s.b < %s.b", "%s.b IS NOT DISTINCT FROM %s.b")
        .formatted(old, added);
  }

  private String filter(String name) {
    return dice.pick(
            "%s.a %% 3 <> 0",
            "%s.a < " + dice.between(0, 1500),
            "%s.b > " + dice.between(0, 20),
            "%s.b IN (1, 2, 3, 5, 8)",
            "%s.d > '2024-02-20'",
            "%s.s <> 'a'",
            "%s.b IS NULL")
        .formatted(name);
  }
}
