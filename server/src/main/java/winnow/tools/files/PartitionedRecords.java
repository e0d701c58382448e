package winnow.tools.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.door.message.ColumnNames;
import winnow.door.message.FieldNode;
import winnow.tools.client.Problems;

/** A file's rows, with the values that the names of its folders give. */
final class PartitionedRecords extends ChangedRecords {
  private record Constant(
      String folder, int cell, @Nullable String value, Type type, boolean tested) {}

  private final FileOptions reading;
  private final List<String> names;
  private final List<Constant> constants = new ArrayList<>();
  private @Nullable Line first;

  PartitionedRecords(
      Records source, List<Partition> folders, FileOptions reading, @Nullable Table table)
      throws IOException {
    super(source);
    this.reading = reading;
    FieldNode root = source.root();
    if (root != null && table != null) {
      root.expected()
          .keepOnly(
              name ->
                  folders.stream()
                      .noneMatch(folder -> folder.column(table) == table.indexOf(name)));
    }
    this.first = source.names().isEmpty() ? source.next() : null;
    this.names =
        new ArrayList<>(
            source.names().isEmpty() && first != null
                ? byPosition(first, folders, table)
                : source.names());
    for (Partition folder : folders) {
      int column = table == null ? -1 : folder.column(table);
      int cell =
          table == null || column < 0
              ? names.stream()
                  .map(ColumnNames::plain)
                  .toList()
                  .indexOf(ColumnNames.plain(folder.name()))
              : names.stream().map(name -> Headers.column(table, name)).toList().indexOf(column);
      if (cell < 0) {
        cell = names.size();
        names.add(folder.name());
      }
      Type type = table == null || column < 0 ? Type.TEXT : table.fields().get(column).type();
      boolean tested =
          reading.mapping().where().keySet().stream()
              .anyMatch(
                  field ->
                      ColumnNames.plain(field.toString()).equals(ColumnNames.plain(folder.name())));
      constants.add(new Constant(folder.folder(), cell, folder.value(reading), type, tested));
    }
  }

  /** A file without a header has all columns, or all but those of its folders. */
  private static List<String> byPosition(
      Line first, List<Partition> folders, @Nullable Table table) {
    int width = first.cells().length;
    if (table == null) {
      return TableProposal.numberedNames(width);
    }
    List<Integer> given = folders.stream().map(folder -> folder.column(table)).toList();
    List<Field> rest =
        IntStream.range(0, table.fields().size())
            .filter(column -> width >= table.fields().size() || !given.contains(column))
            .mapToObj(table.fields()::get)
            .toList();
    return RowEncoder.byPosition(new Table(table.id(), table.name(), rest, List.of()), first);
  }

  @Override
  public List<String> names() {
    return names;
  }

  @Override
  public @Nullable Type type(int column) {
    return column < source.names().size() ? source.type(column) : null;
  }

  @Override
  public @Nullable Line next() throws IOException {
    Line line = first != null ? first : source.next();
    first = null;
    return line == null ? null : withConstants(line);
  }

  /** Without the folders' values, which are no part of the file. */
  @Override
  public @Nullable WholeRow nextWhole() throws IOException {
    WholeRow row = first != null ? new WholeRow(first, true, List.of()) : source.nextWhole();
    first = null;
    if (row != null && !row.kept()) {
      constants.forEach(constant -> requireOwnValue(row.line(), constant));
    }
    return row;
  }

  private void requireOwnValue(Line leftOut, Constant constant) {
    if (constant.tested()
        && constant.value() != null
        && (constant.cell() >= leftOut.cells().length
            || leftOut.cells()[constant.cell()] == null)) {
      throw Problems.of(
          "--where tests %s, which line %d has only from its folder %s"
              .formatted(names.get(constant.cell()), leftOut.line(), constant.folder()),
          "Name the folders that you want instead.");
    }
  }

  private Line withConstants(Line line) {
    @Nullable String[] cells = Arrays.copyOf(line.cells(), names.size());
    @Nullable Type[] given = Arrays.copyOf(line.given(), names.size());
    for (Constant constant : constants) {
      String own = cells[constant.cell()];
      if (own == null) {
        cells[constant.cell()] = constant.value();
        // Its point is one whatever the file's decimal mark, but its 007 may be an identifier.
        boolean decimal =
            constant.type().kind().isNumber() && String.valueOf(constant.value()).contains(".");
        given[constant.cell()] = decimal ? Type.NUMERIC : Type.TEXT;
      } else if (!agrees(own, constant)) {
        throw Problems.of(
            "line %d has \"%s\" for %s, but lies in the folder %s"
                .formatted(line.line(), own, names.get(constant.cell()), constant.folder()),
            "If the file is right, say --no-partitions.");
      }
    }
    return new Line(line.line(), cells, given);
  }

  private boolean agrees(String own, Constant constant) {
    String value = constant.value();
    try {
      return value != null
          && (own.equals(value)
              || stored(own, constant.type()).equals(stored(value, constant.type())));
    } catch (WinnowException noValue) {
      return false;
    }
  }

  private String stored(String value, Type type) {
    String clean = type.kind().isTime() ? Dates.clean(value, type.kind(), reading) : value;
    ByteSink text = new ByteSink(0);
    ValueWriter.text(type, reading.zone())
        .write(ValueReader.parse(type, reading.zone(), clean), 0, text);
    return text.toString();
  }
}
