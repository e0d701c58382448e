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
  private static final String TIMESTAMP = DATE + "[ T]\\d\\d:\\d\\d(:\\d\\d(\\.\\d+)?)?";

  /** An identifier with a leading zero is text. */
  static final String WHOLE = "(0|-?[1-9]\\d{0,17})";

  private static final String DECIMAL = "-?(0|[1-9]\\d{0,17})(\\.\\d{1,18})?";

  private static final int SPARE_DIGITS = 3;

  public static TableProposal of(
      String name, Records records, List<Line> rows, List<String> keyNames) {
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
    List<Integer> keyCells = keyNames.stream().map(each -> Headers.column(named, each)).toList();
    Set<String> guessed = new HashSet<>();
    List<Field> fields = new ArrayList<>();
    for (int column : IntStream.range(0, width).filter(i -> !labels.get(i).isEmpty()).toArray()) {
      List<String> values =
          rows.stream().map(row -> row.cells()[column]).filter(Objects::nonNull).toList();
      Type declared = records.type(column);
      Type type =
          declared != null
              ? declared
              : keyCells.contains(column)
                  ? keyType(values)
                  : type(values.stream().map(String::strip).filter(v -> !v.isEmpty()).toList());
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
    Table keyless = new Table(0, name, fields, List.of());
    List<Integer> key = keyCells.stream().map(labels::get).map(keyless::indexOf).toList();
    return new TableProposal(new Table(0, name, fields, key), guessed);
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
    } else if (all(values, TIMESTAMP + "(Z|[-+]\\d\\d(:?\\d\\d)?)")) {
      return Type.TIMESTAMPTZ;
    }
    return all(values, "(?i)true|false") ? Type.BOOL : Type.TEXT;
  }

  private static boolean all(List<String> values, String form) {
    return values.stream().allMatch(Pattern.compile(form).asMatchPredicate());
  }
}
