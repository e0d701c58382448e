package winnow.door.backup;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.copy.ByteSource;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.ReaderMemory;
import winnow.door.copy.SourceStream;
import winnow.door.copy.Target;
import winnow.query.exec.vector.Streams;

/** The checked rows of a backup's part as a client sends it, with their numbers and verdicts. */
public final class PartRows implements Batches {
  private final DataInputStream part;
  private final Target target;
  private final ReaderMemory paid;
  private final long fromSeq;
  private @Nullable PartChunk chunk;
  private Batches rows = () -> null;
  private int first;
  private int end;

  /** Leaves out the rows numbered below {@code fromSeq}. */
  public PartRows(ByteSource source, Target target, ClientMemory memory, long fromSeq) {
    this.part = new DataInputStream(new SourceStream(source));
    this.target = target.forSavedRows();
    this.fromSeq = fromSeq;
    paid = new ReaderMemory(memory);
  }

  @Override
  public @Nullable Batch next() {
    while (true) {
      Batch batch = rows.next();
      if (batch == null && !paid.read(this::nextChunk)) {
        return null;
      }
      if (batch != null) {
        int start = end;
        end += batch.rows();
        first = Math.max(start, chunk().seqs().rowsBelow(fromSeq));
        requireWellFormed(end <= chunk().seqs().rows());
        if (first < end) {
          return batch.slice(first - start, batch.rows());
        }
      }
    }
  }

  /** Takes it over, and leaves out its losers. */
  Batches winners() {
    return Streams.closing(
        () -> {
          for (Batch batch = next(); batch != null; batch = next()) {
            int[] kept = IntStream.range(0, batch.rows()).filter(row -> !isExcluded(row)).toArray();
            if (kept.length > 0) {
              return batch.gather(kept, kept.length);
            }
          }
          return null;
        },
        this::close);
  }

  /** The numbers of the last batch's rows. */
  long[] seqs() {
    return chunk().seqs().seqs(first, end);
  }

  boolean isExcluded(int rowOfLastBatch) {
    return chunk().losers().contains(first + rowOfLastBatch);
  }

  private PartChunk chunk() {
    return Objects.requireNonNull(chunk);
  }

  private boolean nextChunk() {
    close();
    try {
      if (chunk == null) {
        PartChunk.skipHeader(part);
      } else {
        requireWellFormed(end == chunk.seqs().rows());
      }
      Integer length = PartChunk.nextLength(part);
      if (length == null) {
        requireWellFormed(part.read() < 0);
        return false;
      }
      paid.holdChunk(2L * length + PartChunk.TARGET_BYTES);
      chunk = PartChunk.read(part, length);
    } catch (IOException cutOff) {
      throw new WinnowException(SqlState.BAD_FILE, "the part of the backup ends too soon");
    }
    paid.holdChunk((long) chunk.packed().length + chunk.plainBytes());
    rows = chunk.rows(target, paid);
    chunk = chunk.withoutRows();
    end = 0;
    return true;
  }

  private static void requireWellFormed(boolean condition) {
    if (!condition) {
      throw new WinnowException(SqlState.BAD_FILE, "this is no part of a backup");
    }
  }

  /** Nothing of the last chunk may stay on the heap once its memory is given back. */
  @Override
  public void close() {
    rows.close();
    rows = () -> null;
    paid.close();
  }
}
