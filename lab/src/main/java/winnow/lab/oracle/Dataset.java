package winnow.lab.oracle;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.lab.cluster.Sql;

/**
 * Tables of every column type, with NULLs, extreme values and text beyond ASCII. Winnow gets every
 * row, resends with other values too; PostgreSQL gets the first of each key.
 */
final class Dataset {
  /** {@code sort} is null for columns that only the written queries use. */
  record Column(String name, String type, @Nullable Sort sort, Function<Dice, Object> value) {}

  /**
   * The key is the first columns. The last {@code addedColumns} are added when half the rows are
   * in.
   */
  record Table(String name, int rows, int keyColumns, int addedColumns, List<Column> columns) {}

  static final List<String> WORDS =
      List.of(
          "",
          "a",
          "A",
          "ab",
          "abc",
          "a b",
          " pad ",
          "b",
          "buy",
          "sell",
          "50%",
          "a_c",
          "it's",
          "é",
          "Zürich",
          "日本語",
          "😀x",
          "ｚ",
          "12",
          "-7",
          "back\\slash");

  private static final int NULL_PERCENT = 12;
  private static final int ROWS_PER_COPY = 150;

  static final Table T =
      new Table(
          "t",
          700,
          1,
          0,
          List.of(
              new Column("id", "integer", Sort.INTEGER, d -> d.between(1, 2000)),
              integer("k", "integer", 0, 30),
              integer("i2", "smallint", -200, 200),
              new Column("i8", "bigint", Sort.INTEGER, d -> d.anyLong() >> d.between(20, 63)),
              decimal("amount", 18, 2, 34),
              decimal("price", 10, 4, 42),
              new Column("wide", "numeric(38,10)", Sort.NUMERIC, Dataset::wide),
              new Column("f8", "double precision", Sort.FLOAT, d -> d.between(-4000, 4000) / 8.0),
              new Column("f4", "real", Sort.FLOAT, d -> d.between(-400, 400) / 4.0),
              text("s", "text"),
              text("v", "varchar(12)"),
              new Column("c", "char(4)", Sort.TEXT, d -> d.pick("a", "ab", "buy", "sell", "é", "")),
              new Column("b", "boolean", Sort.BOOLEAN, d -> d.percent(50)),
              new Column("d", "date", Sort.DATE, Dataset::day),
              new Column("ts", "timestamp", Sort.TIMESTAMP, Dataset::moment),
              new Column(
                  "tz",
                  "timestamptz",
                  Sort.INSTANT,
                  d -> moment(d) + d.pick("+00", "-05", "+05:30")),
              new Column("uid", "uuid", null, d -> new UUID(d.anyLong(), d.between(0, 9))),
              new Column("bin", "bytea", null, d -> d.pick("\\x", "\\x00ff", "\\x80", "\\x7f01")),
              new Column(
                  "edge",
                  "bigint",
                  null,
                  d -> d.pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L)))));

  static final Table U =
      new Table(
          "u",
          120,
          2,
          0,
          List.of(
              new Column("venue", "text", Sort.TEXT, d -> d.pick("a", "ab", "é", "sell")),
              new Column("id", "bigint", Sort.INTEGER, d -> d.between(1, 80)),
              integer("k", "bigint", 0, 40),
              decimal("amount", 12, 3, 50),
              text("s", "text"),
              new Column("d", "date", Sort.DATE, Dataset::day)));

  static final Table W =
      new Table(
          "w",
          9,
          1,
          0,
          List.of(
              new Column("id", "smallint", Sort.INTEGER, d -> d.between(0, 20)),
              integer("k", "integer", 0, 6),
              decimal("value", 6, 1, 57),
              text("s", "varchar(20)"),
              new Column("date", "date", Sort.DATE, Dataset::day)));

  static final Table NOTHING = new Table("nothing", 0, 1, 0, W.columns());

  private Dataset() {}

  static void load(Connection winnow, Connection postgres, long seed) throws SQLException {
    Dice dice = new Dice(seed);
    for (Table table : Iterables.concat(List.of(T, U, W, NOTHING), Books.TABLES)) {
      int width = table.columns().size() - table.addedColumns();
      String columns =
          table.columns().stream()
              .limit(width)
              .map(c -> c.name() + " " + c.type())
              .collect(joining(", "));
      String key =
          table.columns().stream()
              .limit(table.keyColumns())
              .map(Column::name)
              .collect(joining(", "));
      for (Connection server : List.of(winnow, postgres)) {
        Sql.execute(server, "DROP TABLE IF EXISTS " + table.name());
        Sql.execute(
            server, "CREATE TABLE %s (%s, PRIMARY KEY (%s))".formatted(table.name(), columns, key));
      }
      fill(table, winnow, postgres, dice);
      Sql.execute(postgres, "ANALYZE " + table.name());
    }
  }

  private static void fill(Table table, Connection winnow, Connection postgres, Dice dice)
      throws SQLException {
    Set<List<String>> keys = new HashSet<>();
    int width = table.columns().size() - table.addedColumns();
    for (int sent = 0; sent < table.rows(); sent += ROWS_PER_COPY) {
      for (; sent >= table.rows() / 2 && width < table.columns().size(); width++) {
        Column added = table.columns().get(width);
        for (Connection server : List.of(winnow, postgres)) {
          Sql.execute(
              server,
              "ALTER TABLE %s ADD COLUMN %s %s"
                  .formatted(table.name(), added.name(), added.type()));
        }
      }
      StringBuilder all = new StringBuilder();
      StringBuilder winners = new StringBuilder();
      for (int i = sent; i < Math.min(table.rows(), sent + ROWS_PER_COPY); i++) {
        List<String> row = row(table, dice).subList(0, width);
        String line = String.join(",", row) + "\n";
        all.append(line);
        winners.append(keys.add(row.subList(0, table.keyColumns())) ? line : "");
      }
      Sql.copy(winnow, table.name(), all.toString());
      Sql.copy(postgres, table.name(), winners.toString());
    }
  }

  private static List<String> row(Table table, Dice dice) {
    return table.columns().stream()
        .map(
            column ->
                table.columns().indexOf(column) >= table.keyColumns() && dice.percent(NULL_PERCENT)
                    ? ""
                    : "\"" + column.value().apply(dice) + "\"")
        .toList();
  }

  private static Column integer(String name, String type, int low, int high) {
    return new Column(name, type, Sort.INTEGER, dice -> dice.between(low, high));
  }

  private static Column text(String name, String type) {
    return new Column(name, type, Sort.TEXT, dice -> dice.pick(WORDS));
  }

  private static Column decimal(String name, int digits, int scale, int unusedBits) {
    return new Column(
        name,
        "numeric(" + digits + "," + scale + ")",
        Sort.NUMERIC,
        dice ->
            dice.percent(25)
                ? dice.between(-3, 12)
                : BigDecimal.valueOf(
                        dice.anyLong() >> (digits == 18 && dice.percent(3) ? 5 : unusedBits), scale)
                    .toPlainString());
  }

  private static String wide(Dice dice) {
    BigDecimal factor = BigDecimal.valueOf(dice.anyLong() >> dice.between(1, 62));
    return BigDecimal.valueOf(dice.anyLong() >> dice.between(1, 50), 10)
        .multiply(factor)
        .toPlainString();
  }

  static LocalDate day(Dice dice) {
    return LocalDate.of(2024, 2, 29)
        .plusDays(dice.percent(85) ? dice.between(-35, 35) : dice.between(-30_000, 3000));
  }

  static String moment(Dice dice) {
    return "%s %02d:%02d:%s"
        .formatted(
            day(dice),
            dice.between(0, 23),
            dice.between(0, 1) * 37,
            dice.pick("00", "59.999999", "07.25"));
  }
}
