package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.tools.files.Records.Line;

/** Matches one file's columns with a table's, and writes its rows in COPY's text form. */
final class RowEncoder {
  private static final String ESCAPED = "\\\t\n\r";
  private static final String ESCAPES = "\\tnr";

  record Source(int cell, Field field, boolean key) {}

  private final List<Source> sources = new ArrayList<>();
  private final List<Integer> nameless = new ArrayList<>();
  private final Reading reading;
  private final Numbers numbers;

  RowEncoder(Table table, Records records, List<Line> first, Reading reading) {
    this.reading = reading;
    this.numbers = new Numbers(reading, records.decimalMark());
    List<String> names =
        records.names().isEmpty() ? byPosition(table, first.getFirst()) : records.names();
    for (int cell = 0; cell < names.size(); cell++) {
      match(table, names.get(cell), cell);
    }
    for (Field field : table.fields()) {
      if (field.notNull() && !fields().contains(field)) {
        throw Problems.of(
            "it has no column " + field.name() + ", which table " + table.name() + " needs",
            "Its columns are " + names + ".");
      }
    }
    for (Line line : first) {
      for (Source source : sources) {
        String value = line.cells()[source.cell()];
        if (value != null && source.field().type().kind().isNumber()) {
          numbers.learn(value.strip());
        }
      }
    }
  }

  private static List<String> byPosition(Table table, Line first) {
    if (first.cells().length != table.fields().size()) {
      throw Problems.of(
          "line %d has %d values and does not name the columns, and table %s has %d"
              .formatted(first.line(), first.cells().length, table.name(), table.fields().size()),
          "Start the file with a line of names from: " + Schema.names(table.fields()));
    }
    return table.fields().stream().map(Field::name).toList();
  }

  private void match(Table table, String name, int cell) {
    int column = Headers.column(table, name);
    if (column >= 0) {
      Field field = table.fields().get(column);
      if (fields().contains(field)) {
        throw Problems.of("two of its columns are named " + field.name());
      }
      sources.add(new Source(cell, field, table.key().contains(column)));
    } else if (!reading.skipUnknownColumns) {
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

  boolean skipsUnknown() {
    return reading.skipUnknownColumns;
  }

  /**
   * Whether a value is sure to be written as it stands, escapes apart. Safe from any thread.
   *
   * @param value a character for each byte of its UTF-8
   */
  boolean isPlain(Source source, CharSequence value) {
    Type type = source.field().type();
    if (type.kind().isText()) {
      return !source.key() || !Numbers.mayBeShortened(value);
    }
    if (value.isEmpty()
        || !isVisible(value.charAt(0))
        || !isVisible(value.charAt(value.length() - 1))) {
      return false;
    }
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> Dates.isPlain(value, type.kind(), reading);
      default -> !type.kind().isNumber() || numbers.isPlain(value, type);
    };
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
        write(source, line.cells()[source.cell()], out);
      } catch (WinnowException problem) {
        throw Problems.at("line " + line.line() + ", column " + source.field().name(), problem);
      }
      out.put(i + 1 < sources.size() ? '\t' : '\n');
    }
  }

  private void write(Source source, @Nullable String cell, ByteSink out) {
    Field field = source.field();
    boolean text = field.type().kind().isText();
    if (cell == null || (!text && cell.isBlank())) {
      out.put('\\');
      out.put('N');
      return;
    }
    if (text && source.key()) {
      Numbers.refuseIfShortened(cell);
    }
    String value =
        switch (field.type().kind()) {
          case DATE, TIMESTAMP, TIMESTAMPTZ ->
              Dates.clean(cell.strip(), field.type().kind(), reading);
          default ->
              field.type().kind().isNumber()
                  ? numbers.clean(cell.strip(), field.type())
                  : text ? cell : cell.strip();
        };
    escape(value.getBytes(UTF_8), out);
  }

  private static void escape(byte[] value, ByteSink out) {
    int from = 0;
    for (int at = 0; at < value.length; at++) {
      int special = value[at] == '\\' || value[at] <= '\r' ? ESCAPED.indexOf(value[at]) : -1;
      if (special >= 0) {
        out.put(value, from, at - from);
        out.put('\\');
        out.put(ESCAPES.charAt(special));
        from = at + 1;
      }
    }
    out.put(value, from, value.length - from);
  }
}
