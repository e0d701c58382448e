package winnow.door.session;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.WinnowException;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.RowFormat;
import winnow.door.session.backend.Cancellation;

/** A statement with its arguments, and how far its rows have been read. A cursor is one too. */
public final class Portal implements AutoCloseable {
  private final Session session;
  private final @Nullable List<Field> fields;
  private final boolean[] formats;
  private final Supplier<Result> start;
  private @Nullable Result result;
  private @Nullable Batches batches;
  private @Nullable Batch current;
  private int offset;
  private @Nullable WinnowException dropped;
  private long heldBytes;
  private long readInStep = -1;

  public Portal(
      Session session, @Nullable List<Field> fields, boolean[] formats, Supplier<Result> start) {
    this.session = session;
    this.fields = fields;
    this.formats = formats;
    this.start = start;
  }

  /** The columns of its rows, or null if it returns none. */
  public @Nullable List<Field> fields() {
    return fields;
  }

  /** Whether each column is sent in binary. None means all as text, and one stands for all. */
  public boolean[] formats() {
    return formats;
  }

  public boolean started() {
    return result != null;
  }

  /** Starts the statement, the first time. */
  public Result result() {
    if (result == null) {
      result = start.get();
      if (result instanceof Result.Rows rows) {
        batches = rows.batches();
      } else if (result instanceof Result.CopyOut copy) {
        batches = copy.batches();
      }
    }
    return result;
  }

  /** Some more rows, or null at the end. */
  public @Nullable Batch next() {
    return next(Long.MAX_VALUE);
  }

  /** From 1 to {@code most} rows, or null when there are no more or none are asked for. */
  public @Nullable Batch next(long most) {
    readInStep = session.step();
    if (dropped != null) {
      throw dropped;
    }
    while (most > 0 && batches != null) {
      Cancellation.check();
      if (current != null && offset < current.rows()) {
        int from = offset;
        offset += (int) Math.min(most, current.rows() - from);
        return current.slice(from, offset);
      }
      // The query no longer counts the last batch, and may wait long for the next.
      current = null;
      current = batches.next();
      offset = 0;
      if (current == null) {
        close();
      } else {
        weigh(ClientMemory.CURSOR_BYTES + batches.heldBytes());
      }
    }
    return null;
  }

  /**
   * Writes up to so many more rows, and counts them.
   *
   * @param first the format of the first of them
   */
  public long print(long most, RowFormat first, RowFormat format, RowPrinting.Target target) {
    Batches rows = take(most);
    try (RowPrinting printing =
        new RowPrinting(first, format, target, session.waitingMemory(), session::runAsReader)) {
      for (boolean more = true; more; ) {
        more = printing.add(rows.next());
      }
      return printing.finish();
    }
  }

  private void weigh(long bytes) {
    session.addQueryBytes(bytes - heldBytes);
    heldBytes = bytes;
  }

  /** Ends its query if that is half read. The next read then fails with this error. */
  void dropIfHalfRead(WinnowException reason) {
    if (heldBytes > 0) {
      dropped = reason;
      close();
    }
  }

  boolean wasReadInThisStep() {
    return readInStep == session.step();
  }

  /** The next rows, as FETCH takes them. Closing them leaves the portal open. */
  public Batches take(long count) {
    long[] left = {count};
    return () -> {
      Batch batch = next(left[0]);
      left[0] -= batch == null ? 0 : batch.rows();
      return batch;
    };
  }

  @Override
  public void close() {
    Batches open = batches;
    batches = null;
    current = null;
    weigh(0);
    if (open != null) {
      open.close();
    }
  }
}
