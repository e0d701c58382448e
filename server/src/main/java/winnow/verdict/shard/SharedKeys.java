package winnow.verdict.shard;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntFunction;
import winnow.base.row.BytesColumn;
import winnow.verdict.index.KeySums;

/**
 * The keys that a holder has lately read and hashed for rebuilds. When many ranges are rebuilt at
 * once, each wants its part of the same rows. The foremost does the reading, so the others keep up
 * with it. For one loop.
 */
final class SharedKeys {
  /** The keys of an extent's rows from {@code first} on, with their {@link KeySums tags}. */
  record Chunk(int first, BytesColumn keys, long[] tags) {
    int end() {
      return first + tags.length;
    }

    long place(int row) {
      return KeySums.place(tags[row]);
    }

    long sizeBytes() {
      return 256 + keys.sizeBytes() + (long) Long.BYTES * tags.length;
    }
  }

  private record Start(long extent, int row) {}

  private record Kept(Start start, long bytes) {}

  private final long maxBytes;
  private final TreeMap<Start, Chunk> chunks =
      new TreeMap<>(Comparator.comparingLong(Start::extent).thenComparingInt(Start::row));
  private final Queue<Kept> oldestFirst = new ArrayDeque<>();
  private long bytes;
  private boolean used;

  SharedKeys(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * A chunk that has the row {@code from}.
   *
   * @param reader reads one that begins with that row, and ends by the given one
   */
  Chunk get(long extent, int from, int to, IntFunction<Chunk> reader) {
    used = true;
    Start start = new Start(extent, from);
    Map.Entry<Start, Chunk> before = chunks.floorEntry(start);
    if (before != null && before.getKey().extent == extent && before.getValue().end() > from) {
      return before.getValue();
    }
    Start after = chunks.higherKey(start);
    Chunk read =
        reader.apply(after != null && after.extent == extent ? Math.min(to, after.row) : to);
    chunks.put(start, read);
    oldestFirst.add(new Kept(start, read.sizeBytes()));
    bytes += read.sizeBytes();
    shrinkTo(maxBytes);
    return read;
  }

  /** Frees all, unless it was used since the last call. */
  void clearIfIdle() {
    shrinkTo(used ? maxBytes : 0);
    used = false;
  }

  private void shrinkTo(long limit) {
    while (bytes > limit) {
      Kept oldest = oldestFirst.remove();
      chunks.remove(oldest.start);
      bytes -= oldest.bytes;
    }
  }
}
