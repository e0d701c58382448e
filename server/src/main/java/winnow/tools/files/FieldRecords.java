package winnow.tools.files;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.copy.RowScanner;
import winnow.door.message.FieldNode;
import winnow.door.message.FieldReader;
import winnow.door.message.FieldValues;
import winnow.door.message.FieldValues.Held;
import winnow.door.message.FixFields;
import winnow.door.message.FoundFields;
import winnow.door.message.JsonFields;
import winnow.door.message.Mapping;
import winnow.door.message.QuotedNumbers;
import winnow.rows.segment.Rows;
import winnow.tools.client.Problems;
import winnow.tools.client.Schema;

/**
 * The rows of a file whose values have names: JSON, Avro, Protobuf or FIX. Their cells are the
 * table's columns. Without a table, the first rows say which there are.
 */
final class FieldRecords implements Records {

  private final Closeable file;
  private final DoubleSupplier progress;
  private final FileOptions reading;
  private final Mapping mapping;
  private final @Nullable Table table;
  private final FieldReader reader;
  private final FieldNode root;
  private final RowsBeforeFooter rows;
  private final FoundFields.InFile found;
  private final Map<String, Integer> slots = new LinkedHashMap<>();
  private final Deque<Line> ahead = new ArrayDeque<>();
  private final BitSet used = new BitSet();
  private final BitSet withBytes = new BitSet();
  private final ByteSink scratch = new ByteSink(0);
  private final List<String> names;
  private final int width;

  /** How many slots the mapping or a schema named before any row did. */
  private final int declared;

  private @Nullable PlainCells plain;

  /** Whether the current row has not been looked at. */
  private boolean unseen;

  /** Whether the current row is kept, and has not been handed on. */
  private boolean pending;

  private long leftOut;

  FieldRecords(
      Function<FieldNode, FieldReader> opener,
      Closeable file,
      DoubleSupplier progress,
      int footerRows,
      FileOptions reading,
      @Nullable Table table)
      throws IOException {
    this.file = file;
    this.progress = progress;
    this.reading = reading;
    this.table = table;
    mapping = reading.mapping();
    found = new FoundFields.InFile(mapping);
    if (table != null) {
      table.fields().forEach(field -> slots.put(field.name(), slots.size()));
    }
    root = table == null ? FieldNode.root(mapping, this::newSlot) : FieldNode.root(mapping, table);
    reader = opener.apply(root);
    declared = slots.size();
    rows = new RowsBeforeFooter(reader, root, footerRows);
    unseen = rows.advance(true);
    if (table == null) {
      ahead.addAll(FileRows.first(() -> advance() ? takeLine(true) : null));
    } else if (hasArrays() && advance()) {
      ahead.add(takeLine(true));
    }
    if (hasArrays() && !ahead.isEmpty()) {
      width = ahead.getFirst().cells().length;
      Line header = reading.noHeader ? null : Headers.find(List.of(ahead.getFirst()), table);
      names = header == null ? List.of() : Headers.names(ahead.removeFirst());
    } else {
      names = List.copyOf(slots.keySet());
      width = names.size();
    }
  }

  /** With a map, a new table gets only the columns that it and the key ask for. */
  private int newSlot(String name) {
    boolean wanted =
        mapping.columns().isEmpty()
            || !mapping.rest().isEmpty()
            || mapping.columns().containsKey(name)
            || reading.key.contains(name);
    if (wanted && slots.size() == RowScanner.MAX_VALUES) {
      throw Problems.of("\"" + name + "\" is one name too many");
    }
    return wanted ? slots.computeIfAbsent(name, _ -> slots.size()) : -1;
  }

  private boolean hasArrays() {
    return reader instanceof JsonFields json && json.hasArrays();
  }

  /** Goes to the next row, whether it is kept or not. */
  private boolean advanceToAny(boolean withSkipped) throws IOException {
    if (!unseen && !rows.advance(withSkipped)) {
      found.requireInSomeRow();
      requireDigits();
      return false;
    }
    unseen = false;
    try {
      rows.values().requireFields(found);
      return true;
    } catch (WinnowException failure) {
      throw Problems.at("line " + rows.line(), failure);
    }
  }

  private void requireDigits() {
    QuotedNumbers.Doubted number = rows.values().quotedNumbers().doubt().orElse(null);
    if (number != null) {
      throw Problems.at(
          "line %d, column %s: \"%s\"".formatted(number.line(), number.column(), number.value()),
          QuotedNumbers.refusal());
    }
  }

  /** Stands on the next row that is kept, if there is one. */
  private boolean advance() throws IOException {
    while (!pending) {
      if (!advanceToAny(false)) {
        return false;
      }
      pending = rows.values().isKept();
      leftOut += pending ? 0 : 1;
    }
    FieldValues values = rows.values();
    if (table != null && values.unknown() != null) {
      throw Problems.of(
          "line %d: table %s has no column \"%s\""
              .formatted(rows.line(), table.name(), values.unknown()),
          "Its columns are "
              + Schema.names(table.fields())
              + ". --skip-unknown-columns leaves others out, and --map takes a column from any field.");
    }
    return true;
  }

  /** Unless the row is {@code toBeStored}, a value that no column could take is NULL. */
  private Line takeLine(boolean toBeStored) {
    FieldValues values = rows.values();
    pending = false;
    int count = hasArrays() ? values.width() : slots.size();
    @Nullable String[] cells = new String[count];
    @Nullable Type[] given = new Type[count];
    for (int slot = 0; slot < count; slot++) {
      Held held = values.held(slot);
      if (toBeStored && table != null && !hasArrays() && !values.hasFieldFor(slot)) {
        cells[slot] = table.fields().get(slot).defaultValue();
        given[slot] = cells[slot] == null ? null : kind(slot).isNumber() ? Type.NUMERIC : Type.TEXT;
      }
      if (held == Held.NOTHING || (held == Held.NESTED && table == null && isSkipped(slot))) {
        continue;
      }
      used.set(slot);
      if (held == Held.BYTES) {
        withBytes.set(slot);
      }
      try {
        if (held != Held.NULL) {
          if (toBeStored) {
            weighQuotes(slot);
          }
          values.restate(slot, kind(slot), reading.epoch);
          cells[slot] = TextFile.string(values.bytes(), values.from(slot), values.to(slot));
          given[slot] =
              held == Held.FLOAT ? Type.FLOAT4 : isNumber(held, slot) ? Type.NUMERIC : Type.TEXT;
        }
      } catch (WinnowException problem) {
        if (toBeStored) {
          throw Problems.at(
              "line " + rows.line() + (hasArrays() ? "" : ", column " + name(slot)), problem);
        }
      }
    }
    return new Line(rows.line(), cells, given);
  }

  private void weighQuotes(int slot) {
    if (table != null && rows.values().held(slot) == Held.STRING && kind(slot).isNumber()) {
      rows.values().weighQuotes(slot, table.fields().get(slot), rows.line());
    }
  }

  private String name(int slot) {
    return List.copyOf(slots.keySet()).get(slot);
  }

  private boolean isSkipped(int slot) {
    return reading.skipsUnknownFields() && !mapping.columns().containsKey(name(slot));
  }

  /** FIX has one decimal mark, but in a key its 007 may be an identifier. */
  private boolean isNumber(Held held, int slot) {
    return held == Held.NUMBER
        || held == Held.DECIMAL
        || (held == Held.FIX && table != null && !table.key().contains(slot));
  }

  private Kind kind(int slot) {
    if (table != null && !hasArrays()) {
      return table.fields().get(slot).type().kind();
    }
    FieldValues values = rows.values();
    if (values.held(slot) == Held.FIX
        && TextFile.string(values.bytes(), values.from(slot), values.to(slot))
            .matches("\\d{8}-\\d\\d:\\d\\d.*")) {
      return Kind.TIMESTAMPTZ;
    }
    return values.held(slot) == Held.BYTES ? Kind.BYTEA : Kind.TEXT;
  }

  @Override
  public List<String> names() {
    // Without a table, a name that never had a plain value makes no column.
    return table != null || hasArrays()
        ? names
        : IntStream.range(0, width)
            .mapToObj(
                slot ->
                    used.get(slot) || (slot < declared && !isSkipped(slot)) ? names.get(slot) : "")
            .toList();
  }

  @Override
  public List<String> unusedNames() {
    return IntStream.range(0, names.size())
        .filter(slot -> !used.get(slot))
        .mapToObj(names::get)
        .toList();
  }

  @Override
  public @Nullable Type type(int column) {
    return table == null && withBytes.get(column) ? Type.BYTEA : null;
  }

  @Override
  public boolean hasOnlyRows() {
    return reader instanceof FixFields;
  }

  @Override
  public FieldNode root() {
    return root;
  }

  @Override
  public @Nullable WholeRow nextWhole() throws IOException {
    if (hasArrays()) {
      return Records.super.nextWhole();
    }
    return advanceToAny(true)
        ? new WholeRow(takeLine(false), rows.values().isKept(), rows.values().skipped().values())
        : null;
  }

  @Override
  public long leftOut() {
    return leftOut;
  }

  @Override
  public @Nullable Line next() throws IOException {
    if (ahead.isEmpty() && !advance()) {
      return null;
    }
    Line line = ahead.isEmpty() ? takeLine(true) : ahead.removeFirst();
    if (line.cells().length == width) {
      return line;
    }
    if (hasArrays()) {
      throw Problems.of(
          "line %d has a JSON array of %d values, but the first has %d"
              .formatted(line.line(), line.cells().length, width));
    }
    for (int cell = width; cell < line.cells().length; cell++) {
      if (line.cells()[cell] != null && !isSkipped(cell)) {
        throw Problems.of(
            "line %d: \"%s\" is in neither the table nor the first lines"
                .formatted(line.line(), name(cell)));
      }
    }
    return new Line(
        line.line(), Arrays.copyOf(line.cells(), width), Arrays.copyOf(line.given(), width));
  }

  @Override
  public @Nullable Rows next(RowEncoder encoder) throws IOException {
    if (hasArrays() || !ahead.isEmpty() || !advance()) {
      return next();
    }
    PlainCells cells = plain == null ? new PlainCells(encoder, width) : plain;
    plain = cells;
    scratch.truncate(0);
    long firstLine = rows.line();
    int count = 0;
    while (scratch.size() < PlainCells.BYTES_AT_ONCE
        && advance()
        && rows.line() == firstLine + count
        && cells.writeRow(slot -> writePlain(slot, cells), scratch)) {
      pending = false;
      count++;
    }
    return count == 0 ? next() : new Encoded(firstLine, count, scratch.toBytes());
  }

  private boolean writePlain(int slot, PlainCells cells) {
    RowEncoder.Source source = Objects.requireNonNull(cells.source(slot));
    FieldValues values = rows.values();
    Held held = values.held(slot);
    if ((held == Held.FLOAT && source.needsExactFloats())
        || (held != Held.NOTHING && !used.get(slot))) {
      return false;
    }
    if (held.isNull()) {
      PlainCells.writeNull(scratch);
      return true;
    }
    Kind kind = source.field().type().kind();
    try {
      weighQuotes(slot);
      values.restate(slot, kind, reading.epoch);
    } catch (WinnowException metAgainInItsLine) {
      return false;
    }
    return cells.write(
        source,
        values.bytes(),
        values.from(slot),
        values.to(slot),
        kind.isNumber() && isNumber(held, slot),
        scratch);
  }

  @Override
  public double progress() {
    return progress.getAsDouble();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
