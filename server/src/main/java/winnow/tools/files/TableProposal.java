package winnow.tools.files;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.Times;
import winnow.door.message.ColumnNames;
import winnow.tools.client.Problems;
import winnow.tools.client.Schema;
import winnow.tools.files.Records.Line;

/**
 * A table that fits a file's first rows. Only the user knows the key.
 *
 * @param guessed the columns whose types the file does not give
 */
public record TableProposal(Table table, Set<String> guessed) {
  private static final String DATE = "\\d{4}-\\d\\d-\\d\\d";
  private static final String TIMESTAMP = DATE + "[ T]\\d\\d:\\d\\d(:\\d\\d(\\.\\d+)?)?( [AP]M)?";
  private static final String OFFSET = "(Z| ?[-+]\\d\\d(:?\\d\\d)?)";

  /** An identifier with a leading zero is text. */
  static final String WHOLE = "(0|-?[1-9]\\d{0,17})";

  private static final String DECIMAL = "-?(0|[1-9]\\d{0,17})(\\.\\d{1,18})?";

  private static final int SPARE_DIGITS = 3;

  public static TableProposal of(
      String name, Records records, List<Line> rows, FileOptions reading) {
    List<String> names = records.names();
    int width = names.isEmpty() && !rows.isEmpty() ? rows.getFirst().cells().length : names.size();
    if (width == 0) {
      throw Problems.of("table " + name + " does not exist, and the file has no columns");
    }
    List<String> labels = names.isEmpty() ? numberedNames(width) : labels(names);
    Table named =
        new Table(
            0,
            name,
            labels.stream().map(label -> new Field(label, Type.TEXT, false)).toList(),
            List.of());
    List<Integer> keyCells = reading.key.stream().map(each -> Headers.column(named, each)).toList();
    Set<String> guessed = new HashSet<>();
    List<Field> fields = new ArrayList<>();
    for (int column : IntStream.range(0, width).filter(i -> !labels.get(i).isEmpty()).toArray()) {
      Type declared = records.type(column);
      Type type =
          declared != null ? declared : guess(rows, column, keyCells.contains(column), reading);
      if (declared == null) {
        guessed.add(labels.get(column));
      }
      fields.add(new Field(labels.get(column), type, false));
    }
    if (keyCells.contains(-1)) {
      throw Problems.of(
          "--key names a column that the file lacks",
          "Its columns are " + Schema.names(fields) + ".");
    }
    if (reading.epoch != null
        && !reading.key.isEmpty()
        && fields.stream()
            .anyMatch(field -> guessed.contains(field.name()) && field.type().kind().isNumber())) {
      throw Problems.of(
          "--epoch does not say which of the numbers are times, so --key cannot make the table",
          "Make it first. A load without --key prints one that fits, with numbers for the times.");
    }
    Table keyless = new Table(0, name, fields, List.of());
    List<Integer> key = keyCells.stream().map(labels::get).map(keyless::indexOf).toList();
    return new TableProposal(new Table(0, name, fields, key), guessed);
  }

  private static Type guess(List<Line> rows, int column, boolean key, FileOptions reading) {
    List<String> values =
        rows.stream()
            .filter(row -> row.cells()[column] != null)
            .map(row -> asStated(row, column, key, reading))
            .filter(value -> key || !value.isEmpty())
            .toList();
    if (reading.statedZone != null
        && !values.isEmpty()
        && all(values, TIMESTAMP + OFFSET + "?")
        && !(key && values.stream().anyMatch(Times::hasNanoseconds))) {
      return Type.TIMESTAMPTZ;
    }
    return key ? keyType(values) : type(values);
  }

  /** A value in SQL's spelling, if an option says how it is written. A key's number stays. */
  private static String asStated(Line row, int column, boolean key, FileOptions reading) {
    String cell = Objects.requireNonNull(row.cells()[column]);
    String value = key ? cell : cell.strip();
    if (Numbers.isNumber(row.given()[column])) {
      return value;
    }
    String time = Dates.inStatedOrder(value, reading);
    if (!time.equals(value)) {
      return time;
    }
    if (key) {
      return reading.keysAreNumbers ? value.replaceFirst("^(?:\\+|(-))?0*(?=\\d+$)", "$1") : value;
    }
    Character mark = reading.decimalMark;
    boolean mayBePhone = mark != null && value.startsWith("+") && value.indexOf(mark) < 0;
    return mark == null || mayBePhone ? value : Numbers.plain(value, mark);
  }

  /** For a file without a header. */
  static List<String> numberedNames(int width) {
    return IntStream.rangeClosed(1, width).mapToObj(i -> "column" + i).toList();
  }

  /** Plain names, except that those which would become the same keep their spellings. */
  private static List<String> labels(List<String> names) {
    List<String> plain = names.stream().map(ColumnNames::plain).toList();
    List<String> labels = new ArrayList<>();
    for (String name : names) {
      String label = ColumnNames.plain(name);
      if (!label.isEmpty() && Collections.frequency(names, name) > 1) {
        throw Problems.of("two of its columns are named \"" + name + "\"", "Rename one.");
      }
      labels.add(!label.isEmpty() && Collections.frequency(plain, label) > 1 ? name : label);
    }
    return labels;
  }

  /**
   * Text, unless another type keeps all values apart: 7001.1 and 7001.10 may be two identifiers.
   */
  private static Type keyType(List<String> values) {
    Type type = type(values);
    boolean finer = type.kind().isTime() && values.stream().anyMatch(Times::hasNanoseconds);
    return finer || type.kind() == Kind.NUMERIC || type.kind() == Kind.BOOL ? Type.TEXT : type;
  }

  /** A number with decimals may be money, so it is never floating point. */
  private static Type type(List<String> values) {
    if (values.isEmpty()) {
      return Type.TEXT;
    } else if (all(values, WHOLE)) {
      return Type.INT8;
    } else if (all(values, DECIMAL)) {
      int scale =
          values.stream()
              .mapToInt(v -> v.contains(".") ? v.length() - v.indexOf('.') - 1 : 0)
              .max()
              .orElse(0);
      int whole =
          values.stream()
              .mapToInt(v -> v.contains(".") ? v.indexOf('.') : v.length())
              .max()
              .orElse(0);
      boolean narrow = whole + SPARE_DIGITS + scale <= Type.MAX_LONG_DIGITS;
      return Type.numeric(narrow ? Type.MAX_LONG_DIGITS : Type.MAX_STORED_DIGITS, scale);
    } else if (all(values, DATE)) {
      return Type.DATE;
    } else if (all(values, TIMESTAMP)) {
      return Type.TIMESTAMP;
    } else if (all(values, TIMESTAMP + OFFSET)) {
      return Type.TIMESTAMPTZ;
    }
    return all(values, "(?i)true|false") ? Type.BOOL : Type.TEXT;
  }

  private static boolean all(List<String> values, String form) {
    return values.stream().allMatch(Pattern.compile(form).asMatchPredicate());
  }
}
