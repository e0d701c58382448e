package winnow.tools.files;

import com.google.common.collect.Iterables;
import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.message.FieldNode;
import winnow.door.message.Mapping;
import winnow.door.message.TimeSpelling;
import winnow.rows.segment.Rows;
import winnow.tools.client.Problems;

/** The rows of a Parquet file. A column inside a group has a name such as {@code cash.amount}. */
public final class ParquetRecords implements Records {
  /** The name of the schema in the files that Winnow exports. */
  public static final String EXPORTED_SCHEMA = "winnow";

  /** The library announces its choice of decoders. Held, since a logger's level dies with it. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  private final Path file;
  private final boolean temporary;
  private final HardwoodContext context = ParquetCodec.context();
  private final ParquetFileReader reader;
  private final List<ParquetColumn> columns;
  private final RowReader rows;
  private final Type[] types;

  /** For each column, the kind that it goes into; null if it is left out. */
  private final @Nullable Kind[] targets;

  private final ByteSink value = new ByteSink(64);
  private final ByteSink lines = new ByteSink(0);
  private @Nullable PlainCells plain;

  /** For each column, whether it {@linkplain ParquetColumn#fits fits} the table's. */
  private final boolean[] fitting;

  /** Whether the reader stands on a row that has not been handed on. */
  private boolean pending;

  private long row;

  /** The library meets a damaged footer with whatever exception its values happen to cause. */
  static ParquetRecords open(
      Path file, boolean temporary, FileOptions reading, @Nullable Table table) throws IOException {
    try {
      return new ParquetRecords(file, temporary, reading, table);
    } catch (WinnowException | UncheckedIOException explained) {
      throw explained;
    } catch (RuntimeException unreadable) {
      throw Problems.of(
          "its footer or a page's header is damaged, or of an unknown kind: "
              + (unreadable instanceof NullPointerException
                  ? "a part is missing"
                  : unreadable.getMessage()));
    }
  }

  private ParquetRecords(Path file, boolean temporary, FileOptions reading, @Nullable Table table)
      throws IOException {
    this.file = file;
    this.temporary = temporary;
    this.reader = ParquetFileReader.open(new ParquetInput(file), context);
    Mapping mapping = reading.mapping();
    FieldNode root;
    try {
      root =
          table == null
              ? FieldNode.root(mapping, List.copyOf(mapping.columns().keySet())::indexOf)
              : FieldNode.root(mapping, table);
      this.columns = readableColumns(reading, root, table);
      if (reader.getFileMetaData().rowGroups().stream()
          .flatMap(group -> group.columns().stream())
          .anyMatch(chunk -> chunk.metaData().codec() == CompressionCodec.BROTLI)) {
        throw Problems.of(
            "it is compressed with Brotli", "Write it with Snappy, gzip, LZ4 or Zstandard.");
      }
      ParquetPages.requireRows(
          file, reader.getFileMetaData(), columns.stream().map(column -> column.schema).toList());
      this.rows = reader.rowReader();
    } catch (RuntimeException unreadable) {
      reader.close();
      context.close();
      throw unreadable;
    }
    this.types = columns.stream().map(column -> column.type).toArray(Type[]::new);
    this.fitting = new boolean[types.length];
    this.targets = new Kind[types.length];
    for (int i = 0; i < types.length; i++) {
      FieldNode field = root.at(columns.get(i).path());
      if (MappedRecords.restates(types[i], field)) {
        targets[i] = Kind.BYTEA;
      } else if (table != null && !field.slots().isEmpty()) {
        Type target = table.fields().get(field.slots().getFirst()).type();
        targets[i] = target.kind();
        fitting[i] = columns.get(i).fits(target);
      } else if (table == null || field.takesValue()) {
        targets[i] = table == null ? types[i].kind() : Kind.TEXT;
      }
    }
  }

  /**
   * {@code --time-of-day} can state what a table does not know of its keys, but not overrule it.
   */
  private static TimeSpelling spelling(FileOptions reading, @Nullable Table keyed, String column) {
    TimeSpelling asked =
        reading.timeOfDay == FileOptions.TimeOfDay.FULL ? TimeSpelling.FULL : TimeSpelling.SHORT;
    TimeSpelling own = keyed == null ? asked : TimeSpelling.of(keyed);
    if (reading.timeOfDay == null || own == asked) {
      return own;
    } else if (own == TimeSpelling.UNKNOWN) {
      return asked;
    }
    throw Problems.of(
        "its column \"%s\" is a time of day, and the table's keys have the %s spelling"
            .formatted(column, own.word()),
        "Leave out --time-of-day. If they have the other one, say so first: ALTER TABLE ... SET (time_of_day = %s)."
            .formatted(asked.word()));
  }

  /** The flat ones, and those in the groups that a map looks into. */
  private List<ParquetColumn> readableColumns(
      FileOptions reading, FieldNode root, @Nullable Table table) {
    LegacyCalendar calendar =
        LegacyCalendar.of(
            reader.getFileMetaData().keyValueMetadata(),
            !String.valueOf(reader.getFileMetaData().createdBy()).startsWith("parquet-mr"));
    List<ParquetColumn> readable = new ArrayList<>();
    for (ColumnSchema column : reader.getFileSchema().getColumns()) {
      List<String> path = column.fieldPath().elements();
      SchemaNode node = reader.getFileSchema().getRootNode();
      FieldNode field = root;
      int depth = 0;
      while (field.isObject()
          && !field.takesValue()
          && node instanceof SchemaNode.GroupNode group
          && (depth == 0 || (group.isStruct() && group.maxRepetitionLevel() == 0))) {
        String name = path.get(depth++);
        node = Iterables.find(group.children(), child -> child.name().equals(name));
        field = field.child(name);
      }
      if (depth == path.size() && column.maxRepetitionLevel() == 0) {
        boolean isKeyTime =
            column.logicalType() instanceof LogicalType.TimeType && root.fillsKey(field);
        readable.add(
            new ParquetColumn(
                column,
                reader.getFileSchema().getRootNode(),
                calendar,
                spelling(reading, isKeyTime ? table : null, String.join(".", path))));
      } else if (!reading.skipsUnknownFields() || field.isWanted()) {
        throw Problems.of(
            "its column \"" + String.join(".", path.subList(0, depth)) + "\" is nested or repeated",
            "A column takes one plain value, which --map can find in a group but not in a list. --skip-unknown-columns leaves out those that the table lacks.");
      }
    }
    if (readable.isEmpty()) {
      throw Problems.of("it has no flat column, and no group that --map names");
    }
    return readable;
  }

  @Override
  public List<String> path(int cell) {
    return columns.get(cell).path();
  }

  @Override
  public List<String> names() {
    return columns.stream().map(ParquetColumn::name).toList();
  }

  @Override
  public boolean hasOnlyRows() {
    return reader.getFileSchema().getRootNode().name().equals(EXPORTED_SCHEMA);
  }

  @Override
  public Type type(int column) {
    return types[column];
  }

  @Override
  public @Nullable Line next() {
    return located(this::nextLine);
  }

  @Override
  public @Nullable Rows next(RowEncoder encoder) {
    PlainCells cells = plain == null ? new PlainCells(encoder, types.length) : plain;
    plain = cells;
    return located(() -> nextRows(cells));
  }

  private <T extends Rows> @Nullable T located(Supplier<@Nullable T> reading) {
    try {
      return reading.get();
    } catch (WinnowException explained) {
      throw Problems.at("cannot read row " + (row + 1), explained);
    } catch (RuntimeException unreadable) {
      throw Problems.of("cannot read row " + (row + 1) + ": " + unreadable.getMessage());
    }
  }

  private boolean advance() {
    if (!pending && rows.hasNext()) {
      rows.next();
      pending = true;
    }
    return pending;
  }

  private @Nullable Line nextLine() {
    if (!advance()) {
      return null;
    }
    @Nullable String[] cells = new String[columns.size()];
    for (int i = 0; i < cells.length; i++) {
      value.truncate(0);
      cells[i] = columns.get(i).write(rows, targets[i], value) ? value.toString() : null;
    }
    pending = false;
    return new Line(++row, cells, types);
  }

  private @Nullable Rows nextRows(PlainCells cells) {
    long before = row;
    lines.truncate(0);
    while (lines.size() < PlainCells.BYTES_AT_ONCE
        && advance()
        && cells.writeRow(cell -> writePlain(cell, cells), lines)) {
      pending = false;
      row++;
    }
    return row == before
        ? nextLine()
        : new Encoded(before + 1, (int) (row - before), lines.toBytes());
  }

  private boolean writePlain(int cell, PlainCells cells) {
    RowEncoder.Source source = cells.source(cell);
    if (source == null) {
      return true;
    }
    ParquetColumn column = columns.get(cell);
    boolean fits = fitting[cell];
    value.truncate(0);
    if (!column.write(rows, targets[cell], fits ? lines : value)) {
      PlainCells.writeNull(lines);
      return true;
    }
    if (fits) {
      lines.put('\t');
      return true;
    }
    Kind given = column.type.kind();
    boolean mayBeInexact = given.isFloat() && source.needsExactFloats();
    return !mayBeInexact
        && cells.write(source, value.array(), 0, value.size(), given.isNumber(), lines);
  }

  @Override
  public double progress() {
    return (double) row / Math.max(1, reader.getFileMetaData().numRows());
  }

  @Override
  public void close() throws IOException {
    rows.close();
    reader.close();
    context.close();
    if (temporary) {
      Files.delete(file);
    }
  }
}
