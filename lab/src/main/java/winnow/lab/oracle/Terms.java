package winnow.lab.oracle;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes random expressions from the templates in {@code terms.txt}. There, {@code {N}} is any
 * numeric expression, {@code {n}} a numeric literal, {@code {X}} an expression of one sort chosen
 * for the whole template, and {@code {a|b}} either text.
 */
final class Terms {
  /** Some SQL and its sort: a column, or any expression. */
  record Value(String sql, Sort sort) {}

  private static final Pattern HOLE = Pattern.compile("\\{([^{}]+)}");
  private static final Map<Sort, List<String>> TEMPLATES = templates();
  private static final List<Sort> SORTS = List.of(Sort.values());

  private final Dice dice;
  private final List<Value> columns;

  Terms(Dice dice, List<Value> columns) {
    this.dice = dice;
    this.columns = columns;
  }

  /** Each line is the letters of the sorts that it yields, or X for all, and a template. */
  private static Map<Sort, List<String>> templates() {
    Map<Sort, List<String>> templates = new EnumMap<>(Sort.class);
    for (String line : Oracle.lines("terms.txt")) {
      String[] parts = line.split(" +", 2);
      for (Sort sort : Sort.values()) {
        List<String> own = templates.computeIfAbsent(sort, _ -> new ArrayList<>());
        if (parts[0].equals("X")) {
          own.add(parts[1].replace("{X}", "{" + sort.letter() + "}"));
        } else if (parts[0].indexOf(sort.letter()) >= 0) {
          own.add(parts[1]);
        }
      }
    }
    return templates;
  }

  List<Value> columns() {
    return columns;
  }

  /** Mostly the sorts that the columns have. */
  Value any(int depth) {
    Sort sort =
        dice.percent(80) && !columns.isEmpty() ? dice.pick(columns).sort() : dice.pick(SORTS);
    return new Value(of(sort, depth), sort);
  }

  /**
   * A value to group, sort or join by. Servers may show either of two equal values, such as 1.0 and
   * 1.00, so these have one spelling each.
   */
  Value key(int depth) {
    return key(dice.pick(columns).sort(), depth);
  }

  Value key(Sort sort, int depth) {
    return asKey(new Value(of(sort, depth), sort));
  }

  static Value asKey(Value value) {
    String sql = value.sql();
    Sort sort = value.sort();
    return switch (sort) {
      case NUMERIC -> new Value("round(" + sql + ", 2)", sort);
      case FLOAT -> new Value("(" + sql + " + 0)", sort);
      case TEXT -> new Value("(" + sql + ")::text", sort);
      case INTERVAL -> new Value("justify_interval(" + sql + ")", sort);
      default -> new Value(sql, sort);
    };
  }

  String of(Sort sort, int depth) {
    if (depth > 0 && dice.percent(80)) {
      return fill(
          dice.pick(TEMPLATES.getOrDefault(sort, List.of())), inner -> of(inner, depth - 1));
    }
    List<Value> fitting = columns.stream().filter(column -> column.sort() == sort).toList();
    return fitting.isEmpty() || dice.percent(12) ? literal(sort) : dice.pick(fitting).sql();
  }

  String fill(String template, Function<Sort, String> operand) {
    Sort shared = columns.isEmpty() ? Sort.INTEGER : dice.pick(columns).sort();
    return HOLE.matcher(template)
        .replaceAll(hole -> Matcher.quoteReplacement(fill(hole.group(1), shared, operand)));
  }

  private String fill(String hole, Sort shared, Function<Sort, String> operand) {
    if (hole.length() > 1) {
      return dice.pick(hole.split("\\|", -1));
    }
    char letter = Character.toUpperCase(hole.charAt(0));
    Sort sort = letter == 'X' ? shared : Sort.of(letter);
    return letter == hole.charAt(0) ? operand.apply(sort) : literal(sort);
  }

  private String literal(Sort sort) {
    return switch (sort) {
      case INTEGER ->
          dice.percent(93)
              ? "(" + dice.between(-3, 31) + ")"
              : dice.pick("2147483647", "32767::int2", "9000000000", "1000");
      case NUMERIC ->
          dice.pick(
              "0.0", "1.5", "(-2.50)", "0.001", "3.0", "100.125", "1e3", "12345678901234567890.5");
      case FLOAT -> dice.pick("0.5::float8", "(-2.25)::real", "3::float8", "1e10::float8");
      case TEXT -> "'" + dice.pick(Dataset.WORDS).replace("'", "''") + "'::text";
      case BOOLEAN -> dice.pick("true", "false", "true", "null::boolean");
      case DATE -> "date '" + Dataset.day(dice) + "'";
      case TIMESTAMP -> "timestamp '" + Dataset.moment(dice) + "'";
      case INSTANT -> "timestamptz '" + Dataset.moment(dice) + dice.pick("'", "+02'");
      case INTERVAL ->
          "interval '"
              + dice.pick(
                  "1 day",
                  "1 month",
                  "-90 minutes",
                  "1 year 2 mons 3 days 04:05:06",
                  "36 hours",
                  "0.5 seconds")
              + "'";
    };
  }
}
