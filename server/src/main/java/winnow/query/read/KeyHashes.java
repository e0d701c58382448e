package winnow.query.read;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;
import winnow.query.exec.vector.ByteRanges;
import winnow.query.exec.vector.Vectors;

/**
 * Hashes the leading columns of rows, alike on every node, for types whose equal values are held
 * alike. A dictionary's entries are hashed once. For one thread.
 */
final class KeyHashes {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int ENTRIES_PER_ROW = 64;

  private final @Nullable BytesColumn[] dictionaries;
  private final int[][] entryHashes;
  private long[] hashes = {};

  KeyHashes(int columns) {
    dictionaries = new BytesColumn[columns];
    entryHashes = new int[columns][];
  }

  /** The hashes of {@code rows[0..count)}, in that order. Valid until the next call. */
  long[] of(Batch batch, int[] rows, int count) {
    hashes = hashes.length < count ? new long[count] : hashes;
    long[] mixed = hashes;
    Arrays.fill(mixed, 0, count, 1);
    for (int key = 0; key < dictionaries.length; key++) {
      Column column = batch.column(key);
      boolean hasNulls = Vectors.nulls(column) != null;
      if (column instanceof DictColumn coded && !hasNulls && remember(key, coded)) {
        int[] known = entryHashes[key];
        int[] codes = coded.codes();
        for (int i = 0; i < count; i++) {
          mixed[i] = fold(mixed[i], known[codes[rows[i]]]);
        }
      } else if (column instanceof LongColumn(long[] values, _, _)) {
        for (int i = 0; i < count; i++) {
          mixed[i] = fold(mixed[i], hasNulls && column.isNull(rows[i]) ? 0 : values[rows[i]]);
        }
      } else {
        BytesColumn bytes = Vectors.bytes(column);
        int[] entries = Vectors.entries(column);
        for (int i = 0; i < count; i++) {
          boolean isNull = hasNulls && column.isNull(rows[i]);
          mixed[i] = fold(mixed[i], isNull ? 0 : hash(bytes, entries[rows[i]]));
        }
      }
    }
    return mixed;
  }

  private static long fold(long hash, long value) {
    long product = (hash ^ value) * MULTIPLIER;
    return (product ^ (product >>> 32)) * MULTIPLIER;
  }

  private boolean remember(int key, DictColumn column) {
    BytesColumn entries = column.dictionary();
    if (entries != dictionaries[key] && entries.size() / ENTRIES_PER_ROW < column.size()) {
      dictionaries[key] = entries;
      entryHashes[key] = new int[entries.size()];
      Arrays.setAll(entryHashes[key], entry -> hash(entries, entry));
    }
    return entries == dictionaries[key];
  }

  private static int hash(BytesColumn values, int row) {
    byte[] data = values.data();
    int from = values.offsets()[row];
    int length = values.length(row);
    if (length > 2 * Long.BYTES) {
      return (int) HASHER.hashBytesToLong(data, from, length);
    }
    long head = ByteRanges.word(data, from, Math.min(length, Long.BYTES));
    long tail = length > Long.BYTES ? LittleEndian.getLong(data, from + length - Long.BYTES) : 0;
    return (int) (fold(fold(length, head), tail) >>> 32);
  }
}
