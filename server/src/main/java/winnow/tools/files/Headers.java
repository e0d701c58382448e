package winnow.tools.files;

import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueReader;
import winnow.door.message.ColumnNames;
import winnow.tools.client.Problems;
import winnow.tools.files.Records.Line;

/** Finds a file's line of column names, and matches those names with a table's. */
public final class Headers {
  private static final String DATE = "\\d{1,4}([-./])\\d\\d?\\1\\d{1,4}";
  private static final String WORD = "\\S*[^\\s:]";

  private Headers() {}

  /** The header among the first lines, perhaps under a title; null if the file has none. */
  static @Nullable Line find(List<Line> lines, @Nullable Table table) {
    long widest = lines.stream().mapToLong(Headers::filled).max().orElse(0);
    Line unnamed = null;
    for (Line line : lines) {
      if (table == null
          ? filled(line) == widest && looksLikeNames(line)
          : namesColumns(line, table)) {
        if (table != null) {
          int place = lines.indexOf(line);
          List<Line> below = lines.subList(place + 1, lines.size());
          lines.subList(0, place).forEach(above -> refuseRow(above, line, below, table));
        }
        return line;
      }
      if (!isTitle(line, widest, table)) {
        unnamed = line;
        break;
      }
    }
    if (table != null && table.types().stream().allMatch(type -> type.kind().isText())) {
      throw Problems.of(
          "the first line names no column of table " + table.name(),
          "If it is a row and not a header, say --no-header.");
    }
    if (table != null && unnamed != null) {
      List<Line> below = lines.subList(lines.indexOf(unnamed) + 1, lines.size());
      if (namesYears(unnamed, below) || namesBytes(unnamed, below, table)) {
        throw headerOrRow(unnamed);
      }
    }
    return null;
  }

  /** Whether its only numbers are successive years, above values that mostly are not. */
  private static boolean namesYears(Line line, List<Line> below) {
    List<String> names = names(line).stream().map(String::strip).toList();
    List<Integer> cells =
        IntStream.range(0, names.size()).filter(i -> isNumeric(names.get(i))).boxed().toList();
    if (cells.size() < 2 || !cells.stream().map(names::get).allMatch(Headers::isYear)) {
      return false;
    }
    IntSummaryStatistics years =
        cells.stream().map(names::get).mapToInt(Integer::parseInt).distinct().summaryStatistics();
    List<String> values = cells.stream().flatMap(cell -> values(below, cell).stream()).toList();
    return years.getCount() == cells.size()
        && years.getMax() - years.getMin() == cells.size() - 1
        && values.stream().filter(Headers::isYear).count() * 2 < values.size();
  }

  private static boolean isYear(String value) {
    return value.matches("(19|20)\\d\\d");
  }

  /** Whether it has a word above hexadecimal, in a table that would take any words for a row. */
  private static boolean namesBytes(Line line, List<Line> below, Table table) {
    List<Kind> kinds = table.types().stream().map(Type::kind).toList();
    return kinds.stream().allMatch(kind -> kind.isText() || kind == Kind.BYTEA)
        && IntStream.range(0, kinds.size())
            .anyMatch(
                cell ->
                    kinds.get(cell) == Kind.BYTEA
                        && values(List.of(line), cell).stream().anyMatch(name -> !isHex(name))
                        && values(below, cell).stream().anyMatch(Headers::isHex));
  }

  static boolean isHex(String value) {
    return value.startsWith("\\x");
  }

  /** What the lines have in one place, if it is not blank. */
  static List<String> values(List<Line> lines, int cell) {
    return lines.stream()
        .filter(line -> cell < line.cells().length)
        .map(line -> names(line).get(cell).strip())
        .filter(value -> !value.isEmpty())
        .toList();
  }

  private static WinnowException headerOrRow(Line line) {
    return Problems.of(
        "line " + line.line() + " could be a header or a row",
        "If it is a row, say --no-header. Otherwise give its columns the table's names.");
  }

  /** Only a line with little in it may be passed over. */
  private static boolean isTitle(Line line, long widest, @Nullable Table table) {
    return filled(line) < widest && filled(line) <= (table == null ? 1 : 2);
  }

  /** A row may have little in it too. A line is a title only if it has no key like a row's. */
  private static void refuseRow(Line title, Line header, List<Line> below, Table table) {
    List<String> values = names(title);
    List<Integer> columns = names(header).stream().map(name -> column(table, name)).toList();
    List<Integer> keys = table.key().stream().filter(columns::contains).toList();
    int width = columns.size() - (names(header).getLast().isEmpty() ? 1 : 0);
    if (values.size() < width || keys.isEmpty() || namesGroups(values, columns, table)) {
      return;
    }
    for (int key : keys) {
      String value = values.get(columns.indexOf(key)).strip();
      Kind kind = table.fields().get(key).type().kind();
      boolean fits =
          (kind.isText() || kind == Kind.BYTEA)
              ? isLikeKeys(value, values(below, columns.indexOf(key)))
                  || (!value.isEmpty() && !value.endsWith(":") && hasAmount(values, columns, table))
              : value.matches(kind.isTime() ? "\\d.*" : "[-+]?[\\da-fA-F]*\\d[\\da-fA-F\\W]*")
                  || isValue(value, table.fields().get(key).type());
      if (!fits || (kind.isNumber() && value.matches(DATE))) {
        return;
      }
    }
    throw Problems.of(
        "line " + title.line() + ", above the header, could be a title or a row",
        "Remove it, or move it below the header.");
  }

  /** Any word could be a key. A phrase or a label could if there are such keys, or none at all. */
  private static boolean isLikeKeys(String value, List<String> keys) {
    return value.matches(WORD)
        || (!value.isEmpty()
            && (keys.isEmpty() || !keys.stream().allMatch(key -> key.matches(WORD))));
  }

  private static boolean hasAmount(List<String> values, List<Integer> columns, Table table) {
    return IntStream.range(0, columns.size())
        .filter(cell -> columns.get(cell) >= 0 && isNumeric(values.get(cell)))
        .filter(cell -> !values.get(cell).matches(DATE + ".*"))
        .anyMatch(cell -> table.fields().get(columns.get(cell)).type().kind().isNumber());
  }

  static boolean isValue(String text, Type type) {
    try {
      ValueReader.parse(type, ZoneOffset.UTC, text);
      return true;
    } catch (WinnowException noValue) {
      return false;
    }
  }

  /** Whether a line has only words, and one of them where a row has a number or a time. */
  private static boolean namesGroups(List<String> values, List<Integer> columns, Table table) {
    return values.stream()
            .noneMatch(value -> value.matches("(?is).*\\d.*|\\W*(nan|inf(inity)?)\\s*"))
        && IntStream.range(0, columns.size())
            .filter(cell -> columns.get(cell) >= 0 && !values.get(cell).isBlank())
            .mapToObj(cell -> table.fields().get(columns.get(cell)).type().kind())
            .anyMatch(kind -> kind.isNumber() || kind.isTime());
  }

  private static boolean namesColumns(Line line, Table table) {
    long matches = names(line).stream().filter(name -> column(table, name) >= 0).count();
    if (matches * 2 > filled(line)) {
      return true;
    }
    boolean namesKey =
        table.key().stream()
            .allMatch(key -> names(line).stream().anyMatch(name -> column(table, name) == key));
    // A row may hold a word such as ID, and a header may name years.
    if (namesKey
        && matches == table.key().size()
        && line.cells().length == table.fields().size()
        && !looksLikeNames(line)) {
      throw headerOrRow(line);
    }
    return namesKey;
  }

  private static boolean looksLikeNames(Line line) {
    return names(line).stream().noneMatch(Headers::isNumeric);
  }

  private static boolean isNumeric(String name) {
    return name.matches("\\s*[-+]?\\.?\\d.*");
  }

  private static long filled(Line line) {
    return names(line).stream().filter(name -> !name.isBlank()).count();
  }

  static List<String> names(Line line) {
    return Arrays.stream(line.cells()).map(cell -> Objects.requireNonNullElse(cell, "")).toList();
  }

  /** The column with exactly this name, or else the only one spelled like it, or -1. */
  public static int column(Table table, String name) {
    return new ColumnNames(table).find(name);
  }
}
