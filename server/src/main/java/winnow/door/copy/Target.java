package winnow.door.copy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.KeyEncoding;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueReader;
import winnow.cluster.ledger.catalog.ClosedPeriod;

/** The columns that a statement gives values for, and the rules that every stored row obeys. */
public final class Target {
  public static final int MAX_ROW_BYTES = 8 << 20;

  private enum Keys {
    AS_IN_SQL,
    NUMBERS,
    IDENTIFIERS
  }

  private final String verb;
  private final Table table;
  private final int[] positions;
  private final Defaults defaults;
  private final boolean[] inKey;
  private final long overheadBytes;
  private final boolean saved;
  private final boolean rounds;
  private final Keys keys;
  private final ClosedPeriod closed;

  /**
   * Looks the columns up.
   *
   * @param verb such as COPY or INSERT, for messages
   * @param names none for all the table's columns
   */
  public Target(String verb, Table table, List<String> names) {
    this(verb, table, find(table, names), false, true, Keys.AS_IN_SQL, ClosedPeriod.NONE);
  }

  private Target(
      String verb,
      Table table,
      int[] positions,
      boolean saved,
      boolean rounds,
      Keys keys,
      ClosedPeriod closed) {
    this.keys = keys;
    this.closed = closed;
    this.rounds = rounds;
    this.saved = saved;
    this.verb = verb;
    this.table = table;
    int width = table.fields().size();
    this.positions = positions;
    defaults = saved ? Defaults.NONE : Defaults.of(table);
    inKey = new boolean[width];
    for (int position : table.key()) {
      inKey[position] = true;
    }
    long bytes = defaults.bytes();
    for (Field field : table.fields()) {
      bytes += Long.BYTES + (field.type().kind() == Kind.CHAR ? field.type().precision() : 0);
    }
    overheadBytes = bytes;
  }

  private static int[] find(Table table, List<String> names) {
    if (names.isEmpty()) {
      return table.columnsInUse();
    }
    int[] positions = new int[names.size()];
    boolean[] named = new boolean[table.fields().size()];
    for (int i = 0; i < positions.length; i++) {
      String name = names.get(i);
      positions[i] = table.indexOf(name);
      if (positions[i] < 0) {
        throw new WinnowException(
            SqlState.UNDEFINED_COLUMN,
            "column \"" + name + "\" of relation \"" + table.name() + "\" does not exist");
      }
      if (named[positions[i]]) {
        throw new WinnowException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
      named[positions[i]] = true;
    }
    return positions;
  }

  /** The first so many columns as they are stored, dropped ones included. */
  public Target withFirstStored(int columns) {
    int[] first = IntStream.range(0, columns).toArray();
    return new Target(verb, table, first, saved, rounds, keys, closed);
  }

  public Target withColumns(List<String> names) {
    return new Target(verb, table, find(table, names), saved, rounds, keys, closed);
  }

  /** For the same table with other options. */
  public Target describedAs(Table described) {
    return described.equals(table)
        ? this
        : new Target(verb, described, positions, saved, rounds, keys, closed);
  }

  /** Refuses the rows of a closed period early, while their lines are known. */
  public Target refusing(ClosedPeriod period) {
    return period.equals(closed)
        ? this
        : new Target(verb, table, positions, saved, rounds, keys, period);
  }

  /** The {@link ClosedPeriod#bound} that it knows of. */
  public long closedBefore() {
    return closed.bound();
  }

  /** The least value of this column that is in no closed period. */
  public long firstOpen(String column) {
    return closed.column() == table.indexOf(column) ? closed.bound() : ClosedPeriod.NO_BOUND;
  }

  /** For a backup's rows. They have been stored once, so no limit on input may keep them out. */
  public Target forSavedRows() {
    return new Target(verb, table, positions, true, rounds, keys, ClosedPeriod.NONE);
  }

  /** Says whether text with more digits than its column may be rounded, as it is in COPY. */
  public Target rounding(boolean allowed) {
    return allowed == rounds
        ? this
        : new Target(verb, table, positions, saved, allowed, keys, closed);
  }

  /** For text that is no SQL: keys must pass a {@link KeyCheck}, and zones have one reading. */
  public Target checkingKeys(boolean keysAreNumbers) {
    return new Target(
        verb,
        table,
        positions,
        saved,
        rounds,
        keysAreNumbers ? Keys.NUMBERS : Keys.IDENTIFIERS,
        closed);
  }

  /** That of the column at this position in the table, if it has one. */
  public @Nullable KeyCheck keyCheck(int position) {
    return inKey[position] && keys != Keys.AS_IN_SQL
        ? new KeyCheck(table.fields().get(position).type(), keys == Keys.NUMBERS)
        : null;
  }

  boolean isForSavedRows() {
    return saved;
  }

  public Table table() {
    return table;
  }

  /** How many columns the statement names. */
  public int width() {
    return positions.length;
  }

  /** Where the statement's column lies in the table. */
  public int position(int column) {
    return positions[column];
  }

  public Field field(int column) {
    return table.fields().get(positions[column]);
  }

  /** Whether the statement's column is part of the key, which no conversion may change. */
  public boolean isKey(int column) {
    return inKey[positions[column]];
  }

  /** Reads values for the column at this position in the table. */
  public ValueReader reader(int position, boolean binary, ZoneId zone) {
    ValueReader reader = readerAsInSql(position, binary, zone);
    if (keys == Keys.AS_IN_SQL) {
      return reader;
    }
    Kind kind = table.fields().get(position).type().kind();
    if (kind != Kind.TIMESTAMPTZ) {
      return kind.isInteger() && !binary && !inKey[position]
          ? new WholeFloatReader(reader)
          : reader;
    }
    return (bytes, from, to, into) -> {
      Doubts.requireClearOffset(bytes, from, to);
      reader.read(bytes, from, to, into);
    };
  }

  private ValueReader readerAsInSql(int position, boolean binary, ZoneId zone) {
    Type type = table.fields().get(position).type();
    if (binary
        && type.kind().isInteger()
        && !inKey[position]
        && (saved || table.fields().get(position).widened())) {
      return ValueReader.binaryIntegerUpTo(type);
    }
    if (saved) {
      return ValueReader.stored(type, binary);
    }
    if (inKey[position]) {
      return binary ? ValueReader.exactBinary(type) : ValueReader.exactText(type, zone);
    }
    if (binary) {
      return ValueReader.binary(type);
    }
    return rounds ? ValueReader.text(type, zone) : ValueReader.unroundedText(type, zone);
  }

  public Defaults defaults() {
    return defaults;
  }

  /** Gives the row that is being added the defaults of all but the statement's first columns. */
  public void addDefaults(OpenRows open, int given) {
    for (int position : defaults.positions()) {
      int column = Ints.indexOf(positions, position);
      if (column < 0 || column >= given) {
        defaults.addTo(open.columns[position], position);
      }
    }
  }

  public List<String> names() {
    return Lists.transform(Ints.asList(positions), at -> table.fields().get(at).name());
  }

  /** The most that a stored row takes beyond the length of its input. */
  public long overheadBytes() {
    return overheadBytes;
  }

  /** The error, with the line or row, and the column if known, where it was met. */
  public WinnowException locate(WinnowException error, long line, @Nullable String column) {
    String unit = verb.equals("INSERT") ? ", row " : ", line ";
    String place = verb + " " + table.name() + unit + line;
    return new WinnowException(
        error.state(),
        error.getMessage() + " (" + place + (column == null ? ")" : ", column " + column + ")"),
        error.hint(),
        error);
  }

  /**
   * Checks NOT NULL, the closed period, and the sizes of keys and rows.
   *
   * @param rows with every column of the table, as builders make them
   * @param from the first row to check
   * @param lines gives a row's line for the message
   */
  public void check(Batch rows, int from, IntToLongFunction lines) {
    long rowBound = 0;
    long keyBound = 0;
    for (int position = 0; position < inKey.length; position++) {
      Column column = rows.column(position);
      Field field = table.fields().get(position);
      // Of a row that had expired, a backup has only the key.
      int firstNull = (field.notNull() && !saved) || inKey[position] ? firstNull(column, from) : -1;
      if (firstNull >= 0) {
        String message =
            "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                .formatted(field.name(), table.name());
        throw locate(
            new WinnowException(SqlState.NOT_NULL_VIOLATION, message),
            lines.applyAsLong(firstNull),
            field.name());
      }
      long longest = Long.BYTES;
      if (column instanceof BytesColumn bytes) {
        longest += inKey[position] ? longest(bytes, from) : bytes.sizeBytes();
      }
      rowBound += longest;
      keyBound += inKey[position] ? longest : 0;
    }
    if (rowBound > MAX_ROW_BYTES || keyBound > KeyEncoding.MAX_KEY_BYTES) {
      checkSizes(rows, from, lines);
    }
    if (closed.bound() != ClosedPeriod.NO_BOUND) {
      checkPeriod(rows, from, lines);
    }
  }

  private void checkPeriod(Batch rows, int from, IntToLongFunction lines) {
    long[] values = ((LongColumn) rows.column(closed.column())).values();
    long bound = closed.bound();
    for (int row = from; row < rows.rows(); row++) {
      if (values[row] < bound) {
        throw locate(closed.refusal(table, values[row]), lines.applyAsLong(row), null);
      }
    }
  }

  private void checkSizes(Batch rows, int from, IntToLongFunction lines) {
    BytesColumn keys =
        KeyEncoding.encode(rows.slice(from, rows.rows()).project(table.keyColumns()));
    for (int row = from; row < rows.rows(); row++) {
      if (keys.length(row - from) > KeyEncoding.MAX_KEY_BYTES) {
        throw locate(tooLarge("key", KeyEncoding.MAX_KEY_BYTES), lines.applyAsLong(row), null);
      }
      long bytes = 0;
      for (Column column : rows.columns()) {
        bytes += column instanceof BytesColumn values ? values.length(row) : Long.BYTES;
      }
      if (bytes > MAX_ROW_BYTES && !saved) {
        throw locate(tooLarge("row", MAX_ROW_BYTES), lines.applyAsLong(row), null);
      }
    }
  }

  public static WinnowException tooLarge(String what, long limitBytes) {
    return new WinnowException(
        SqlState.LIMIT_EXCEEDED, what + " is larger than the limit of " + limitBytes + " bytes");
  }

  private static int firstNull(Column column, int from) {
    boolean[] nulls =
        column instanceof LongColumn longs ? longs.nulls() : ((BytesColumn) column).nulls();
    for (int row = from; nulls != null && row < column.size(); row++) {
      if (nulls[row]) {
        return row;
      }
    }
    return -1;
  }

  private static int longest(BytesColumn column, int from) {
    int longest = 0;
    for (int row = from; row < column.size(); row++) {
      longest = Math.max(longest, column.length(row));
    }
    return longest;
  }
}
