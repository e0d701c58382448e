package winnow.tools.files;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.message.FieldNode;
import winnow.door.message.FieldPath;
import winnow.door.message.FieldValues;
import winnow.door.message.FoundFields;
import winnow.door.message.Mapping;
import winnow.rows.segment.Rows;
import winnow.tools.client.Problems;

/**
 * The rows of a file with fixed columns, CSV or Parquet, under {@code --map} and {@code --where}.
 */
final class MappedRecords extends ChangedRecords {
  private record Test(int cell, FieldNode field, List<String> wanted) {}

  private final List<String> names = new ArrayList<>();

  /** For each of the names, the source's cell. It begins with all of those, in their order. */
  private final List<Integer> cells = new ArrayList<>();

  /** The kind of column for each of the names whose bytes are {@linkplain #restates restated}. */
  private final Map<Integer, Kind> restated = new HashMap<>();

  /** By the places among the names, the values that the map gives. Those have no cell. */
  private final Map<Integer, String> constants = new HashMap<>();

  private final List<Test> tests = new ArrayList<>();
  private final List<List<String>> paths;
  private final Mapping mapping;
  private final FieldNode root;
  private final FieldValues values;
  private final boolean onlyRenames;
  private boolean headerChecked;
  private long leftOut;

  static Records of(Records source, FileOptions reading, @Nullable Table table) throws IOException {
    Mapping mapping = reading.mapping();
    try {
      return mapping.isByName()
          ? source
          : new MappedRecords(
              source, mapping, table != null ? table : newColumns(source, reading), table != null);
    } catch (WinnowException failure) {
      source.close();
      throw failure;
    }
  }

  /** With a map, a new table gets only the columns that it and the key ask for. */
  private static Table newColumns(Records source, FileOptions reading) {
    Mapping mapping = reading.mapping();
    Set<String> names = new LinkedHashSet<>(mapping.columns().keySet());
    boolean all = names.isEmpty() || !mapping.rest().isEmpty();
    IntStream.range(0, source.names().size())
        .mapToObj(source::path)
        .filter(path -> path.subList(0, path.size() - 1).equals(mapping.rest()))
        .map(List::getLast)
        .filter(name -> all || reading.key.contains(name))
        .forEach(names::add);
    return ofText(names);
  }

  private static Table ofText(Collection<String> names) {
    return new Table(
        0, "", names.stream().map(name -> new Field(name, Type.TEXT, false)).toList(), List.of());
  }

  /**
   * The table with its mapped columns named as their fields are, by which a header is known. A
   * constant is no part of its key.
   */
  static @Nullable Table inFileNames(@Nullable Table table, FileOptions reading) {
    if (table == null) {
      return null;
    }
    List<Field> fields = new ArrayList<>(table.fields());
    List<Integer> key = new ArrayList<>(table.key());
    reading
        .mapping()
        .columns()
        .forEach(
            (column, path) -> {
              int at = Headers.column(table, column);
              if (path.isComputed()) {
                key.remove(Integer.valueOf(at));
              }
              if (at >= 0
                  && fields.stream().noneMatch(field -> field.name().equals(path.toString()))) {
                fields.set(
                    at,
                    new Field(path.toString(), fields.get(at).type(), fields.get(at).notNull()));
              }
            });
    return new Table(table.id(), table.name(), fields, key);
  }

  private MappedRecords(Records source, Mapping mapping, Table table, boolean exists) {
    super(source);
    this.mapping = mapping;
    if (mapping.fields().contains(FieldPath.DELETED)) {
      throw Problems.of("$deleted is for JSON, Avro and Protobuf");
    }
    root = FieldNode.root(mapping, table);
    values = new FieldValues(root);
    paths = paths(source, mapping);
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
      if (!source.names().contains(field.toString()) && source.names().contains(field + "?")) {
        throw Problems.of(
            "its field " + field + "? needs double quotes in --map and --where",
            "Without them, the question mark says that rows may lack a field " + field + ".");
      }
    }
    names.addAll(Collections.nCopies(paths.size(), ""));
    IntStream.range(0, paths.size()).forEach(cells::add);
    for (int cell = 0; cell < paths.size(); cell++) {
      FieldNode field = root.at(paths.get(cell));
      for (int slot : field.slots()) {
        Field column = table.fields().get(slot);
        int place = names.get(cell).isEmpty() ? cell : names.size();
        if (place == cell) {
          names.set(cell, column.name());
        } else {
          names.add(column.name());
          cells.add(cell);
        }
        if (restates(source.type(cell), field)) {
          restated.put(place, exists ? column.type().kind() : Kind.BYTEA);
        }
      }
      List<String> wanted = mapping.where().get(new FieldPath(paths.get(cell), false));
      if (wanted != null) {
        tests.add(new Test(cell, field, wanted));
      }
    }
    for (FieldPath field : mapping.where().keySet()) {
      if (!paths.contains(field.names())) {
        throw Problems.of(
            "it has no field " + field + ", which --where tests",
            "Its fields are " + source.names() + ".");
      }
    }
    for (FieldPath field : mapping.fields()) {
      if (field.constant() != null) {
        for (int slot : root.computed(field).slots()) {
          constants.put(names.size(), field.constant());
          names.add(table.fields().get(slot).name());
        }
      }
    }
    onlyRenames = tests.isEmpty() && names.size() == paths.size();
  }

  /**
   * Those of the source's cells. People type a header, so the mapping may spell its names
   * otherwise.
   */
  private static List<List<String>> paths(Records source, Mapping mapping) {
    List<List<String>> paths =
        new ArrayList<>(IntStream.range(0, source.names().size()).mapToObj(source::path).toList());
    Table header = ofText(source.names());
    for (FieldPath field : mapping.fields()) {
      int cell = field.names().size() == 1 ? Headers.column(header, field.toString()) : -1;
      if (cell >= 0
          && source.type(cell) == null
          && !mapping.fields().contains(new FieldPath(paths.get(cell), false))) {
        paths.set(cell, field.names());
      }
    }
    return paths;
  }

  /** Whether untyped bytes have uses that could spell them differently, and so come as a bytea. */
  static boolean restates(@Nullable Type type, FieldNode field) {
    return Type.BYTEA.equals(type) && (field.isTested() || field.slots().size() > 1);
  }

  @Override
  public FieldNode root() {
    return root;
  }

  @Override
  public List<String> names() {
    return names;
  }

  @Override
  public @Nullable Type type(int column) {
    return constants.containsKey(column) ? null : source.type(cells.get(column));
  }

  @Override
  public long leftOut() {
    return leftOut;
  }

  @Override
  public @Nullable Line next() throws IOException {
    for (Line line = source.next(); line != null; line = source.next()) {
      if (isKept(line)) {
        return mapped(line, true);
      }
      leftOut++;
    }
    return null;
  }

  @Override
  public @Nullable WholeRow nextWhole() throws IOException {
    Line line = source.next();
    return line == null ? null : new WholeRow(mapped(line, false), isKept(line), List.of());
  }

  private Line mapped(Line line, boolean toBeStored) {
    Line mapped = new Line(line.line(), new String[names.size()], new Type[names.size()]);
    constants.forEach((place, value) -> mapped.cells()[place] = value);
    for (int place = 0; place < cells.size(); place++) {
      int cell = cells.get(place);
      String value = line.cells()[cell];
      Kind kind = toBeStored ? restated.get(place) : null;
      mapped.cells()[place] = value == null || kind == null ? value : bytesAs(kind, cell, value);
      mapped.given()[place] = line.given()[cell];
    }
    for (Test test : tests) {
      if (toBeStored && names.get(test.cell).isEmpty()) {
        mapped.cells()[test.cell] = null;
      }
    }
    return mapped;
  }

  private String bytesAs(@Nullable Kind target, int cell, String bytea) {
    ByteSink text = new ByteSink(bytea.length());
    ParquetColumn.writeBytes(
        source.path(cell), HexFormat.of().parseHex(bytea, 2, bytea.length()), true, target, text);
    return text.toString();
  }

  /** The first row that is kept also shows what all have and lack, since the columns are fixed. */
  private boolean isKept(Line line) {
    values.clear();
    for (Test test : tests) {
      String value = line.cells()[test.cell];
      if (value == null) {
        values.putNull(test.field);
      } else {
        values.putText(
            test.field, test.wanted.contains(value) ? value : asInOtherFormats(test.cell, value));
      }
    }
    if (!values.isKept()) {
      return false;
    }
    try {
      if (!headerChecked) {
        requireFields();
      }
      values.requireClearConditions();
      return true;
    } catch (WinnowException doubt) {
      throw Problems.at("line " + line.line(), doubt);
    }
  }

  private void requireFields() {
    headerChecked = true;
    for (int cell = 0; cell < source.names().size(); cell++) {
      FieldNode field = root.at(paths.get(cell));
      if (!field.isTested() && !source.names().get(cell).isBlank()) {
        values.enter(
            root.at(
                source
                    .path(cell)
                    .subList(0, Math.min(mapping.rest().size(), source.path(cell).size() - 1))));
        values.putText(field, "");
      }
    }
    values.complete();
    values.requireFields(new FoundFields.InFile(mapping));
  }

  /** To a condition, bytes are their text, and a whole floating-point number has no fraction. */
  private String asInOtherFormats(int cell, String value) {
    Type type = source.type(cell);
    if (type != null && type.kind().isFloat() && Double.parseDouble(value) % 1 == 0) {
      return new BigDecimal(value).toBigInteger().toString();
    }
    return Type.BYTEA.equals(type) ? bytesAs(null, cell, value) : value;
  }

  @Override
  public @Nullable Rows next(RowEncoder encoder) throws IOException {
    return onlyRenames ? source.next(encoder) : next();
  }
}
