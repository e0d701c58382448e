package winnow.lab.oracle;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import winnow.lab.oracle.Dataset.Table;

/** The tables of {@code books.sql}: a ledger, a bank's view of it, accounts and exchange rates. */
final class Books {
  private static final int ENTRIES = 400;

  static final List<Table> TABLES =
      List.of(
          new Table(
              "ledger",
              1500,
              3,
              2,
              List.of(
                  column("book", "text", d -> d.pick("ny", "ldn", "zürich")),
                  column("entry", "bigint", d -> d.between(1, ENTRIES)),
                  column("line", "smallint", d -> d.between(1, 3)),
                  column("account", "varchar(12)", Books::account),
                  column("ccy", "char(3)", Books::currency),
                  column("amount", "numeric(18,2)", d -> money(d, 2)),
                  column("fx", "numeric(12,6)", Books::rate),
                  column("posted", "timestamptz", d -> moment(d) + d.pick("+00", "-05")),
                  column("value_date", "date", Books::day),
                  column("memo", "text", Books::memo),
                  column("reversed", "boolean", d -> d.percent(20)),
                  column("ref", "uuid", Books::reference),
                  column("fee", "numeric(9,3)", d -> money(d, 3)),
                  column("channel", "text", d -> d.pick("web", "atm", "支店")))),
          new Table(
              "bank",
              900,
              1,
              0,
              List.of(
                  column("id", "bigint", d -> d.between(1, 1000)),
                  column("entry", "integer", d -> d.between(1, ENTRIES + 20)),
                  column("account", "text", Books::account),
                  column("ccy", "text", Books::currency),
                  column("amount", "numeric(20,4)", d -> money(d, 4)),
                  column("booked", "timestamp", Books::moment),
                  column("narrative", "text", Books::memo),
                  column("ref", "uuid", Books::reference),
                  column("score", "double precision", d -> d.between(-80, 80) / 4.0))),
          new Table(
              "accounts",
              60,
              1,
              0,
              List.of(
                  column("account", "varchar(12)", Books::account),
                  column("parent", "varchar(12)", Books::account),
                  column("name", "text", Books::memo),
                  column("opened", "date", Dataset::day),
                  column(
                      "credit",
                      "numeric(30,2)",
                      d -> d.percent(50) ? money(d, 2) : d.anyLong() + "123.45"),
                  column("tier", "integer", d -> d.between(0, 4)))),
          new Table(
              "rates",
              300,
              2,
              0,
              List.of(
                  column("ccy", "char(3)", Books::currency),
                  column("day", "date", Books::day),
                  column("rate", "numeric(12,6)", Books::rate),
                  column("mid", "real", d -> d.between(1, 40) / 8.0))));

  private Books() {}

  private static Dataset.Column column(String name, String type, Function<Dice, Object> value) {
    return new Dataset.Column(name, type, null, value);
  }

  private static String account(Dice dice) {
    return dice.pick("acc-", "acc-", "acc-é") + dice.between(1, 14);
  }

  private static String currency(Dice dice) {
    return dice.pick("USD", "USD", "EUR", "¥", "X");
  }

  /** Often a round amount, so that some match. */
  private static BigDecimal money(Dice dice, int scale) {
    return dice.percent(50)
        ? BigDecimal.valueOf(dice.between(-20, 20) * 25L, 1)
        : BigDecimal.valueOf(dice.between(-10_000, 10_000), scale);
  }

  private static BigDecimal rate(Dice dice) {
    return BigDecimal.valueOf(dice.between(6000, 1_900_000), 6);
  }

  /** Around the days on which America and Europe change their clocks. */
  private static LocalDate day(Dice dice) {
    return LocalDate.of(2024, 3, 10)
        .plusDays(dice.percent(30) ? dice.between(-1, 1) : dice.between(-20, 25));
  }

  private static String moment(Dice dice) {
    return "%s %02d:%s"
        .formatted(day(dice), dice.between(0, 23), dice.pick("00:00", "30:00", "59:59.9996"));
  }

  private static String memo(Dice dice) {
    return dice.percent(40)
        ? dice.pick(Dataset.WORDS)
        : dice.pick("INV-", "CRN-", "inv-") + dice.between(1, 99) + dice.pick("", "/2024", "/");
  }

  private static UUID reference(Dice dice) {
    return new UUID(dice.between(-20, 20), dice.between(0, 20));
  }
}
