package winnow.tools.files;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Texts;
import winnow.door.copy.DecimalMarks;
import winnow.door.copy.Doubts;
import winnow.door.copy.KeyCheck;
import winnow.tools.client.Problems;
import winnow.tools.client.Schema;
import winnow.tools.files.Records.Line;

/** Matches one file's columns with a table's, and writes its rows in COPY's text form. */
final class RowEncoder {
  static final byte[] NULL = {'\\', 'N'};
  private static final String ESCAPED = "\\\t\n\r";
  private static final String ESCAPES = "\\tnr";

  record Source(int cell, Field field, @Nullable KeyCheck keyCheck, Spellings spellings) {
    boolean key() {
      return keyCheck != null;
    }

    boolean needsExactFloats() {
      return key() || field.type().kind().isInteger();
    }
  }

  private final List<Source> sources = new ArrayList<>();
  private final List<Integer> nameless = new ArrayList<>();
  private final FileOptions reading;
  private final Numbers numbers;

  /** The {@code guessed} columns are those whose types this load has told from their values. */
  RowEncoder(
      Table table,
      Records records,
      List<Line> first,
      FileOptions reading,
      Numbers numbers,
      Set<String> guessed) {
    this.reading = reading;
    this.numbers = numbers;
    List<String> names =
        records.names().isEmpty() ? byPosition(table, first.getFirst()) : records.names();
    for (int cell = 0; cell < names.size(); cell++) {
      match(table, names, cell, guessed);
    }
    for (Field field : table.fields()) {
      if (field.notNull() && field.defaultValue() == null && !fields().contains(field)) {
        throw Problems.of(
            "it has no column " + field.name() + ", which table " + table.name() + " needs",
            "Its columns are " + names + ".");
      }
    }
    for (Line line : first) {
      for (Source source : sources) {
        String value = line.cells()[source.cell()];
        if (value != null
            && source.field().type().kind().isNumber()
            && !Numbers.isNumber(line.given()[source.cell()])) {
          numbers.learn(value.strip());
        }
      }
      if (Arrays.stream(line.cells())
          .anyMatch(cell -> cell != null && DecimalMarks.isDateWithPoints(cell.strip()))) {
        numbers.doubtPoint();
      }
    }
  }

  static List<String> byPosition(Table table, Line first) {
    List<String> names = table.fields().stream().map(Field::name).toList();
    if (first.cells().length == names.size() + 1 && first.cells()[names.size()] == null) {
      // Each line ends with the delimiter.
      return Stream.concat(names.stream(), Stream.of("")).toList();
    }
    if (first.cells().length != table.fields().size()) {
      throw Problems.of(
          "line %d has %d values and does not name the columns, and table %s has %d"
              .formatted(first.line(), first.cells().length, table.name(), table.fields().size()),
          "Start the file with a line of names from: " + Schema.names(table.fields()));
    }
    return names;
  }

  private void match(Table table, List<String> names, int cell, Set<String> guessed) {
    String name = names.get(cell);
    int column = Headers.column(table, name);
    if (column >= 0) {
      Field field = table.fields().get(column);
      for (Source other : sources) {
        if (other.field().equals(field)) {
          throw Problems.of(
              "two of its columns, \"%s\" and \"%s\", mean column %s"
                  .formatted(names.get(other.cell()), name, field.name()),
              "Rename one, or give the table a column for each spelling.");
        }
      }
      boolean key = table.key().contains(column);
      sources.add(
          new Source(
              cell,
              field,
              key ? new KeyCheck(field.type(), reading.keysAreNumbers) : null,
              key && reading.keysAreNumbers
                  ? Spellings.ANY
                  : Spellings.of(key, guessed.contains(field.name()))));
    } else if (!reading.skipsUnknownFields()) {
      if (!name.isBlank()) {
        throw Problems.of(
            "table " + table.name() + " has no column \"" + name + "\"",
            "Its columns are "
                + Schema.names(table.fields())
                + ". --skip-unknown-columns leaves others out.");
      }
      nameless.add(cell);
    }
  }

  List<Field> fields() {
    return sources.stream().map(Source::field).toList();
  }

  /** Where a cell goes, if anywhere. */
  @Nullable Source source(int cell) {
    return sources.stream().filter(source -> source.cell() == cell).findAny().orElse(null);
  }

  Numbers numbers() {
    return numbers;
  }

  boolean skipsUnknown() {
    return reading.skipsUnknownFields();
  }

  /**
   * Whether a value that is not text is sure to be written as it stands, escapes apart. Safe from
   * any thread.
   *
   * @param value a character for each byte of its UTF-8
   * @param isNumber whether the file gives it as a number, and not as text
   */
  boolean isPlain(Source source, CharSequence value, boolean isNumber) {
    Type type = source.field().type();

    if (value.isEmpty()
        || !isVisible(value.charAt(0))
        || !isVisible(value.charAt(value.length() - 1))) {
      return false;
    }
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> Dates.isPlain(value, type.kind(), reading);
      case BYTEA -> isHexadecimal(value) || value.chars().noneMatch(c -> c == '\\');
      default ->
          !type.kind().isNumber()
              || (numbers.isPlain(value, type, isNumber) && source.spellings().accepts(value));
    };
  }

  private static boolean isHexadecimal(CharSequence bytea) {
    return bytea.length() > 1 && bytea.charAt(0) == '\\' && bytea.charAt(1) == 'x';
  }

  private static boolean isVisible(char c) {
    return c > ' ' && c < 0x80;
  }

  void write(Line line, ByteSink out) {
    for (int cell : nameless) {
      String value = line.cells()[cell];
      if (value != null && !value.isBlank()) {
        throw Problems.of(
            "line " + line.line() + " has \"" + value + "\" in a column without a name",
            "Name the column, or say --skip-unknown-columns.");
      }
    }
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      try {
        write(source, line.cells()[source.cell()], line.given()[source.cell()], out);
      } catch (WinnowException problem) {
        throw Problems.at("line " + line.line() + ", column " + source.field().name(), problem);
      }
      out.put(i + 1 < sources.size() ? '\t' : '\n');
    }
  }

  private void write(Source source, @Nullable String cell, @Nullable Type given, ByteSink out) {
    Field field = source.field();
    boolean text = field.type().kind().isText();
    Kind kind = field.type().kind();
    // Bytes that are not given in hexadecimal are the text's own, blanks included.
    boolean asItIs = text || (kind == Kind.BYTEA && cell != null && !isHexadecimal(cell.strip()));
    if (cell == null || (!asItIs && cell.isBlank())) {
      out.put(NULL);
      return;
    }
    if (given != null && given.kind().isFloat() && source.needsExactFloats()) {
      Numbers.requireExact(cell, given, field.type());
    }
    String value = asItIs ? cell : cell.strip();
    if (kind == Kind.BYTEA) {
      Doubts.requireClearBytes(value);
    } else if (kind.isTime()) {
      value = Dates.clean(value, kind, reading);
    } else if (kind.isNumber()) {
      value = numbers.clean(value, given, field.type(), source.key());
      if (!Numbers.isNumber(given) || source.spellings() == Spellings.GUESSED_KEY) {
        source.spellings().require(cell);
      }
    }
    if (source.keyCheck != null && (given == null || !given.kind().isFloat())) {
      byte[] written = Texts.utf8(cell);
      source.keyCheck.require(
          written,
          0,
          written.length,
          given == null
              ? KeyCheck.Written.BARE
              : Numbers.isNumber(given) ? KeyCheck.Written.AS_NUMBER : KeyCheck.Written.AS_TEXT);
    }
    byte[] bytes = Texts.utf8(value);
    escape(bytes, 0, bytes.length, out);
  }

  static void escape(byte[] value, int start, int end, ByteSink out) {
    int from = start;
    for (int at = start; at < end; at++) {
      int special = value[at] == '\\' || value[at] <= '\r' ? ESCAPED.indexOf(value[at]) : -1;
      if (special >= 0) {
        out.put(value, from, at - from);
        out.put('\\');
        out.put(ESCAPES.charAt(special));
        from = at + 1;
      }
    }
    out.put(value, from, end - from);
  }
}
