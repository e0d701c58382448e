package winnow.tools.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.message.FieldNode;
import winnow.door.message.FieldPath;
import winnow.door.message.FieldValues;
import winnow.door.message.Mapping;
import winnow.rows.segment.Rows;

/**
 * The rows of a file with fixed columns, CSV or Parquet, under {@code --map} and {@code --where}.
 */
final class MappedRecords extends ChangedRecords {
  private final List<String> names = new ArrayList<>();

  /** For each of the names, the source's cell. It begins with all of those, in their order. */
  private final List<Integer> cells = new ArrayList<>();

  private final Map<Integer, FieldNode> tested = new HashMap<>();
  private final FieldValues values;
  private final boolean onlyRenames;
  private long leftOut;

  static Records of(Records source, Reading reading, @Nullable Table table) throws IOException {
    Mapping mapping = reading.mapping();
    try {
      return mapping.isByName()
          ? source
          : new MappedRecords(source, mapping, table != null ? table : newColumns(source, reading));
    } catch (WinnowException failure) {
      source.close();
      throw failure;
    }
  }

  /** With a map, a new table gets only the columns that it and the key ask for. */
  private static Table newColumns(Records source, Reading reading) {
    Mapping mapping = reading.mapping();
    Set<String> names = new LinkedHashSet<>(mapping.columns().keySet());
    boolean all = names.isEmpty() || !mapping.rest().isEmpty();
    IntStream.range(0, source.names().size())
        .mapToObj(source::path)
        .filter(path -> path.subList(0, path.size() - 1).equals(mapping.rest()))
        .map(List::getLast)
        .filter(name -> all || reading.key.contains(name))
        .forEach(names::add);
    return new Table(
        0, "", names.stream().map(name -> new Field(name, Type.TEXT, false)).toList(), List.of());
  }

  /** The table with its mapped columns named as their fields are, by which a header is known. */
  static @Nullable Table inFileNames(@Nullable Table table, Reading reading) {
    if (table == null) {
      return null;
    }
    List<Field> fields = new ArrayList<>(table.fields());
    reading
        .mapping()
        .columns()
        .forEach(
            (column, path) -> {
              int at = Headers.column(table, column);
              if (at >= 0
                  && fields.stream().noneMatch(field -> field.name().equals(path.toString()))) {
                fields.set(
                    at,
                    new Field(path.toString(), fields.get(at).type(), fields.get(at).notNull()));
              }
            });
    return new Table(table.id(), table.name(), fields, table.key());
  }

  private MappedRecords(Records source, Mapping mapping, Table table) {
    super(source);
    values = new FieldValues(mapping);
    FieldNode root = FieldNode.root(mapping, table);
    List<List<String>> paths =
        IntStream.range(0, source.names().size()).mapToObj(source::path).toList();
    if (paths.isEmpty()) {
      throw Problems.of("--map and --where need a header that has their fields");
    }
    if (paths.stream()
        .noneMatch(
            path ->
                Collections.indexOfSubList(path.subList(0, path.size() - 1), mapping.rest())
                    == 0)) {
      throw Problems.of("no row has fields inside " + String.join(".", mapping.rest()));
    }
    for (FieldPath field : mapping.optional()) {
      if (!paths.contains(field.names()) && paths.contains(List.of(field + "?"))) {
        throw Problems.of(
            "its field " + field + "? needs double quotes in --map and --where",
            "Without them, the question mark says that rows may lack a field " + field + ".");
      }
    }
    names.addAll(Collections.nCopies(paths.size(), ""));
    IntStream.range(0, paths.size()).forEach(cells::add);
    for (int cell = 0; cell < paths.size(); cell++) {
      for (int slot : root.at(paths.get(cell)).slots()) {
        String column = table.fields().get(slot).name();
        if (names.get(cell).isEmpty()) {
          names.set(cell, column);
        } else {
          names.add(column);
          cells.add(cell);
        }
      }
    }
    for (FieldPath field : mapping.where().keySet()) {
      if (!paths.contains(field.names())) {
        throw Problems.of(
            "it has no field " + field + ", which --where tests",
            "Its fields are " + source.names() + ".");
      }
      tested.put(paths.indexOf(field.names()), root.at(field.names()));
    }
    onlyRenames = tested.isEmpty() && names.size() == paths.size();
  }

  @Override
  public List<String> names() {
    return names;
  }

  @Override
  public @Nullable Type type(int column) {
    return source.type(cells.get(column));
  }

  @Override
  public long leftOut() {
    return leftOut;
  }

  @Override
  public @Nullable Line next() throws IOException {
    for (Line line = source.next(); line != null; line = source.next()) {
      if (isKept(line)) {
        Line mapped = new Line(line.line(), new String[cells.size()], new Type[cells.size()]);
        for (int cell = 0; cell < cells.size(); cell++) {
          mapped.cells()[cell] = line.cells()[cells.get(cell)];
          mapped.given()[cell] = line.given()[cells.get(cell)];
        }
        return mapped;
      }
      leftOut++;
    }
    return null;
  }

  private boolean isKept(Line line) {
    values.clear();
    tested.forEach(
        (cell, field) -> {
          String value = line.cells()[cell];
          if (value != null) {
            values.putText(field, value);
          }
        });
    return values.isKept();
  }

  @Override
  public @Nullable Rows next(RowEncoder encoder) throws IOException {
    return onlyRenames ? source.next(encoder) : next();
  }
}
