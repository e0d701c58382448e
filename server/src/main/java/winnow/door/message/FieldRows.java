package winnow.door.message;

import java.io.FilterInputStream;
import java.io.IOException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.ValueErrors;
import winnow.base.value.ValueReader;
import winnow.door.copy.ByteSource;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.KeyCheck;
import winnow.door.copy.OpenRows;
import winnow.door.copy.PointCheck;
import winnow.door.copy.ReaderMemory;
import winnow.door.copy.SourceStream;
import winnow.door.copy.Target;
import winnow.door.doubt.TotalWords;
import winnow.door.message.FieldValues.Held;

/** Turns the fields of messages, or of a request's body, into checked rows. */
public final class FieldRows implements Batches {
  private static final int BATCH_BYTES = 128 << 10;

  /** The size of a batch if the node has no memory to spare. */
  private static final int SMALL_BATCH_BYTES = 8 << 10;

  /** Its columns double as they grow, and it is copied into a block. */
  private static final long HEAP_PER_BATCH_BYTE = 3;

  private static final long BYTES_PER_COLUMN = 500;
  private static final long BYTES_PER_NAME = 640;
  private static final int HEAP_PER_INPUT_BYTE = 5;

  private final FieldReader source;
  private final Target target;
  private final @Nullable Epoch epoch;
  private final FieldValues values;
  private final ValueReader[] readers;
  private final Kind[] kinds;
  private final @Nullable KeyCheck[] keyChecks;
  private @Nullable PaidStream body;
  private @Nullable ReaderMemory paid;
  private long[] lines = new long[16];
  private long leftOut;
  private PointCheck points = PointCheck.stated();

  /** The slot in which a word for totals is refused, or -1. */
  private int totalsSlot = -1;

  /** The source's slots are the positions of the table's columns. */
  public FieldRows(FieldReader source, FieldNode root, Target target, ZoneId zone) {
    this.source = source;
    this.target = root.mapping.applyTo(target);
    epoch = root.mapping.epoch();
    values = new FieldValues(root);
    values.quotedNumbers().forgetDoubts();
    kinds = target.table().types().stream().map(Type::kind).toArray(Kind[]::new);
    keyChecks = new KeyCheck[kinds.length];
    Arrays.setAll(keyChecks, this.target::keyCheck);
    readers = new ValueReader[kinds.length];
    Arrays.setAll(readers, position -> this.target.reader(position, false, zone));
  }

  /** Reads JSON as it arrives. */
  public static FieldRows ofJson(
      ByteSource stream, Mapping mapping, Target target, ZoneId zone, ClientMemory memory) {
    mapping.requireOnlyValues();
    return paidFor(
        target,
        memory,
        paid -> {
          FieldNode root = FieldNode.root(mapping, target.table());
          PaidStream body = new PaidStream(stream, paid, target, root);
          FieldRows rows = new FieldRows(JsonFields.of(body, root, false), root, target, zone);
          rows.body = body;
          return rows.checking(mapping.pointCheck(PointCheck.Beside.TRIMMED, false));
        });
  }

  /** Reads messages that are in hand. */
  public static FieldRows ofMessages(
      List<? extends TopicMessage> messages,
      MessageDecoder decoder,
      FieldNode root,
      Target target,
      ZoneId zone,
      ClientMemory memory) {
    long longestBytes =
        messages.stream()
            .map(TopicMessage::value)
            .mapToLong(value -> value == null ? 0 : value.length)
            .max()
            .orElse(0);
    return paidFor(
        target,
        memory,
        paid -> {
          paid.holdRow(HEAP_PER_INPUT_BYTE * longestBytes);
          var fields = new MessageFields(messages, decoder, root, target.table());
          return new FieldRows(fields, root, target, zone);
        });
  }

  /** Nothing is made for the columns before it is paid for, or each who waits would hold that. */
  private static FieldRows paidFor(
      Target target, ClientMemory memory, Function<ReaderMemory, FieldRows> maker) {
    ReaderMemory paid = new ReaderMemory(memory);
    try {
      paid.holdState(stateBytes(target, 0));
      FieldRows rows = maker.apply(paid);
      rows.paid = paid;
      return rows;
    } catch (RuntimeException failure) {
      paid.close();
      throw failure;
    }
  }

  /** A name for each column is paid for in advance. */
  private static long stateBytes(Target target, int learntNames) {
    int columns = target.table().fields().size();
    return BYTES_PER_COLUMN * columns + BYTES_PER_NAME * Math.max(columns, learntNames);
  }

  public FieldRows checking(PointCheck points) {
    this.points = points;
    return this;
  }

  public FieldRows refusingTotals() {
    totalsSlot = TotalWords.column(target.table());
    return this;
  }

  /** How many rows so far did not meet the mapping's conditions. */
  public long leftOut() {
    return leftOut;
  }

  @Override
  public @Nullable Batch next() {
    return paid == null ? readBatch() : paid.read(this::readBatch);
  }

  private @Nullable Batch readBatch() {
    OpenRows open = new OpenRows(target.table());
    while (mayGrow(open) && read()) {
      if (values.isKept()) {
        add(open);
      } else {
        weighLeftOut();
        leftOut++;
      }
    }
    if (open.rows == 0) {
      requireDigits();
      points.requireKnown(target);
      values.quotedNumbers().keepShown();
      return null;
    }
    // Or a long row's text would stay while its batch is stored.
    values.clear();
    Batch rows = open.batch();
    target.check(rows, 0, row -> lines[row]);
    return rows;
  }

  private boolean mayGrow(OpenRows open) {
    if (open.bytes < SMALL_BATCH_BYTES) {
      return true;
    }
    return open.bytes < BATCH_BYTES
        && (paid == null || paid.tryBuffers(HEAP_PER_BATCH_BYTE * BATCH_BYTES));
  }

  private void weighLeftOut() {
    for (int slot = 0; slot < Math.min(kinds.length, values.width()); slot++) {
      if (kinds[slot].isNumber() && values.held(slot).isFreeText()) {
        points.weighLeftOut(slot, values.bytes(), values.from(slot), values.to(slot));
      }
    }
  }

  private void requireDigits() {
    QuotedNumbers.Doubted number = values.quotedNumbers().doubt().orElse(null);
    if (number != null) {
      throw target.locate(
          QuotedNumbers.refusal(), number.line(), number.column() + ": \"" + number.value() + '"');
    }
  }

  private boolean read() {
    values.clear();
    if (body != null) {
      body.rowBytes = 0;
    }
    try {
      boolean found = source.next(values);
      if (found) {
        values.complete();
        values.requireFields();
      }

      return found;
    } catch (WinnowException failure) {
      throw failure.state().equals(SqlState.UNAVAILABLE)
          ? failure
          : target.locate(failure, source.line(), null);
    } catch (IOException unreadable) {
      throw FieldValues.invalid("the rows cannot be read: " + unreadable.getMessage());
    }
  }

  private void add(OpenRows open) {
    if (open.rows == lines.length) {
      lines = Arrays.copyOf(lines, open.rows * 2);
    }
    lines[open.rows] = source.line();
    if (values.unknown() != null) {
      throw target.locate(
          new WinnowException(
              SqlState.UNDEFINED_COLUMN,
              "the table has no such column",
              "Set the option unknown_fields to skip, or give a map."),
          source.line(),
          values.unknown());
    }
    if (totalsSlot >= 0 && values.held(totalsSlot).isFreeText()) {
      int from = values.from(totalsSlot);
      if (TotalWords.areIn(values.bytes(), from, values.to(totalsSlot))) {
        throw TotalWords.refusal(source.line(), values.bytes(), from, values.to(totalsSlot));
      }
    }
    long bytes = target.overheadBytes();
    for (int slot = 0; slot < values.width(); slot++) {
      if (!values.held(slot).isNull()) {
        addValue(slot, open.columns[slot]);
        bytes += values.to(slot) - values.from(slot);
      }
    }
    for (int slot : target.defaults().positions()) {
      if (!values.hasFieldFor(slot)) {
        target.defaults().addTo(open.columns[slot], slot);
      }
    }
    open.endRow(bytes);
  }

  private void addValue(int slot, ColumnBuilder column) {
    try {
      KeyCheck key = keyChecks[slot];
      if (kinds[slot].isNumber() && values.held(slot).isFreeText()) {
        Field field = target.table().fields().get(slot);
        values.weighQuotes(slot, field, source.line());
        points.weigh(
            slot, field, values.bytes(), values.from(slot), values.to(slot), source.line());
      }
      if (key != null) {
        requireKey(slot, key);
      } else if (values.held(slot) == Held.NUMBER) {
        values.dropZeroFraction(slot, kinds[slot]);
      }
      values.restate(slot, kinds[slot], epoch);
      readers[slot].read(values.bytes(), values.from(slot), values.to(slot), column);
    } catch (WinnowException error) {
      int from = values.from(slot);
      String shown =
          from == values.to(slot) ? "" : ": " + Bytes.quoted(values.bytes(), from, values.to(slot));
      throw target.locate(error, source.line(), target.table().fields().get(slot).name() + shown);
    }
  }

  private void requireKey(int slot, KeyCheck key) {
    KeyCheck.Written how =
        switch (values.held(slot)) {
          case FLOAT ->
              throw new WinnowException(
                  ValueErrors.LOSES_PART,
                  "a key cannot be a floating-point number, which may have lost digits");
          case NUMBER, DECIMAL -> KeyCheck.Written.AS_NUMBER;
          case BARE -> KeyCheck.Written.BARE;
          default -> KeyCheck.Written.AS_TEXT;
        };
    key.require(values.bytes(), values.from(slot), values.to(slot), how);
  }

  @Override
  public void close() {
    if (paid != null) {
      paid.close();
    }
  }

  /** Bounds, and pays for, what a parser may hold of one row. */
  private static final class PaidStream extends FilterInputStream {
    private final ReaderMemory paid;
    private final Target target;
    private final FieldNode root;
    long rowBytes;

    PaidStream(ByteSource source, ReaderMemory paid, Target target, FieldNode root) {
      super(new SourceStream(source));
      this.paid = paid;
      this.target = target;
      this.root = root;
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      if (rowBytes > 2L * Target.MAX_ROW_BYTES) {
        throw Target.tooLarge("row", Target.MAX_ROW_BYTES);
      }
      paid.holdState(stateBytes(target, root.learntNames()));
      paid.holdRow(HEAP_PER_INPUT_BYTE * rowBytes);
      int count = in.read(into, from, length);
      rowBytes += Math.max(0, count);
      return count;
    }
  }
}
