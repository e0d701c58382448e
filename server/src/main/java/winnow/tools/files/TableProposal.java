package winnow.tools.files;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.tools.files.Records.Line;

/** A table that fits a file's first rows. Only the user knows the key. */
final class TableProposal {
  private static final String DATE = "\\d{4}-\\d\\d-\\d\\d";
  private static final String TIMESTAMP = DATE + "[ T]\\d\\d:\\d\\d(:\\d\\d(\\.\\d+)?)?";

  /** An identifier with a leading zero is text. */
  private static final String WHOLE = "-?(0|[1-9]\\d{0,17})";

  private static final int SPARE_DIGITS = 3;

  private TableProposal() {}

  static Table of(String name, Records records, List<Line> rows, List<String> keyNames) {
    List<String> names = records.names();
    int width = names.isEmpty() && !rows.isEmpty() ? rows.getFirst().cells().length : names.size();
    if (width == 0) {
      throw Problems.of("table " + name + " does not exist, and the file has no columns");
    }
    List<Field> fields = new ArrayList<>();
    for (int column : IntStream.range(0, width).toArray()) {
      String label = names.isEmpty() ? "column" + (column + 1) : Headers.plain(names.get(column));
      List<String> values =
          rows.stream()
              .map(row -> row.cells()[column])
              .filter(Objects::nonNull)
              .map(String::strip)
              .filter(v -> !v.isEmpty())
              .toList();
      Type declared = records.type(column);
      if (!label.isEmpty()) {
        fields.add(new Field(label, declared != null ? declared : type(values), false));
      }
    }
    Table keyless = new Table(0, name, fields, List.of());
    List<Integer> key = keyNames.stream().map(each -> Headers.column(keyless, each)).toList();
    if (key.contains(-1)) {
      throw Problems.of(
          "--key names a column that the file lacks",
          "Its columns are " + Schema.names(fields) + ".");
    }
    return new Table(0, name, fields, key);
  }

  /** A number with decimals may be money, so it is never floating point. */
  private static Type type(List<String> values) {
    if (values.isEmpty()) {
      return Type.TEXT;
    } else if (all(values, WHOLE)) {
      return Type.INT8;
    } else if (all(values, WHOLE + "(\\.\\d{1,18})?")) {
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
