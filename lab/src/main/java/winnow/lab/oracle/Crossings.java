package winnow.lab.oracle;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.lab.cluster.Sql;

/**
 * Queries that cross each type with each operator and each use of its result, from the parts in
 * {@code crossings.txt}. The seed picks how the column is held, and which operator comes before.
 */
final class Crossings {
  private static final List<String> TYPES = parts("type");
  private static final List<String> HOLDINGS = parts("held");
  private static final List<String> STEPS = parts("step");
  private static final List<String> USES = parts("use");
  private static final List<String> TABLES = List.of("crossed", "crossed_less");
  private static final Pattern GAP = Pattern.compile("\\$([a-z]+)");
  private static final int INSERTS = 3;
  private static final int PERCENT_WITH_EARLIER_STEP = 35;

  private record ColumnType(int number, String name, String formula) {
    static ColumnType of(String line) {
      String[] sides = line.split(" = ", 2);
      return new ColumnType(TYPES.indexOf(line), sides[0], sides[1]);
    }

    String valueOf(String wholeNumber) {
      return "(%s)::%s".formatted(formula.replace("#", "(" + wholeNumber + ")"), name);
    }
  }

  private final Dice dice;

  Crossings(long seed) {
    dice = new Dice(seed);
  }

  private static List<String> parts(String sort) {
    return Oracle.lines("crossings.txt").stream()
        .filter(line -> line.startsWith(sort + " "))
        .map(line -> line.substring(sort.length() + 1))
        .toList();
  }

  /** Replaces the tables in both servers. The second has half the rows. */
  void load(Connection winnow, Connection postgres, int rows) throws SQLException {
    for (String table : TABLES) {
      for (String statement : making(table, rows / INSERTS / (1 + TABLES.indexOf(table)))) {
        Sql.execute(winnow, statement);
        Sql.execute(postgres, statement);
      }
      Sql.execute(postgres, "ANALYZE " + table);
    }
  }

  /** The inserts overlap, which leaves losers. Only the last has the added columns. */
  private List<String> making(String table, int rowsPerInsert) {
    List<String> statements = new ArrayList<>();
    statements.add("DROP TABLE IF EXISTS " + table);
    statements.add(
        "CREATE TABLE %s (id int PRIMARY KEY, g int%s)"
            .formatted(
                table,
                forEachType(
                    type ->
                        ", many%1$d %2$s, few%1$d %2$s, dense%1$d %2$s NOT NULL, runs%1$d %2$s"
                            .formatted(type.number, type.name))));
    List<String> numbers =
        List.of(
            "CASE WHEN r % 7 > 0 THEN r END",
            "nullif(r % 6, 5)",
            "id",
            "nullif(id * 2 / %d, %d)".formatted(rowsPerInsert, dice.between(0, 5)));
    String values =
        forEachType(type -> numbers.stream().map(n -> ", " + type.valueOf(n)).collect(joining()));
    for (int insert = 1; insert <= INSERTS; insert++) {
      if (insert == INSERTS) {
        statements.add(
            forEachType(
                type -> "ALTER TABLE %s ADD added%d %s;".formatted(table, type.number, type.name)));
        values += forEachType(type -> ", " + type.valueOf("r % 5"));
      }
      statements.add(
          """
          INSERT INTO %s SELECT id, nullif(r %% 11, 10)%s
          FROM (SELECT id, ((id::bigint * id * 31 + id * %d) %% %d)::int AS r FROM generate_series(%d, %d) id) n
          ON CONFLICT DO NOTHING"""
              .formatted(
                  table,
                  values,
                  dice.between(1, 999),
                  INSERTS * rowsPerInsert + 1,
                  1 + (insert - 1) * rowsPerInsert * 9 / 10,
                  insert * rowsPerInsert));
    }
    return statements;
  }

  private static String forEachType(Function<ColumnType, String> text) {
    return TYPES.stream().map(ColumnType::of).map(text).collect(joining());
  }

  /** So many of the crossings, or all, each once. */
  List<String> queries(int count) {
    List<List<String>> all = new ArrayList<>(Lists.cartesianProduct(TYPES, STEPS, USES));
    Collections.shuffle(all, new Random(dice.anyLong()));
    return all.stream()
        .limit(count)
        .map(parts -> query(ColumnType.of(parts.get(0)), parts.get(1), parts.get(2)))
        .toList();
  }

  private String query(ColumnType type, String step, String use) {
    return fill(use, type, () -> fill(step, type, () -> input(type)));
  }

  private String input(ColumnType type) {
    return dice.percent(PERCENT_WITH_EARLIER_STEP)
        ? fill(dice.pick(STEPS), type, () -> scan(type))
        : scan(type);
  }

  private String scan(ColumnType type) {
    String value = dice.pick(HOLDINGS).replace("~", Integer.toString(type.number));
    return "SELECT id, g, %s AS v FROM %s"
        .formatted(fill(value, type, () -> ""), dice.pick(TABLES));
  }

  private String fill(String part, ColumnType type, Supplier<String> rows) {
    return GAP.matcher(part)
        .replaceAll(
            gap ->
                Matcher.quoteReplacement(
                    switch (gap.group(1)) {
                      case "a", "b" -> "(" + rows.get() + ") " + gap.group(1);
                      case "side" -> dice.pick("a", "b");
                      case "join" -> dice.pick("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
                      case "order" -> dice.pick("ASC", "DESC", "NULLS FIRST", "DESC NULLS LAST");
                      case "constant" -> type.valueOf(Integer.toString(dice.between(0, 5)));
                      case "type" -> type.name;
                      default -> throw new IllegalArgumentException("unknown gap in " + part);
                    }));
  }
}
