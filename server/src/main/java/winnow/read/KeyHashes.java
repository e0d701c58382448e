package winnow.read;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.row.Batch;
import winnow.row.BytesColumn;
import winnow.row.Column;
import winnow.row.DictColumn;
import winnow.row.LongColumn;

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
  private long[] words = {};

  KeyHashes(int columns) {
    dictionaries = new BytesColumn[columns];
    entryHashes = new int[columns][];
  }

  /** Valid until the next call. */
  long[] of(Batch batch) {
    int rows = batch.rows();
    if (hashes.length < rows) {
      hashes = new long[rows];
      words = new long[rows];
    }
    long[] mixed = hashes;
    Arrays.fill(mixed, 0, rows, 1);
    for (int key = 0; key < dictionaries.length; key++) {
      Column column = batch.column(key);
      boolean[] nulls = fillWords(key, column);
      long[] values = words;
      for (int row = 0; nulls != null && row < rows; row++) {
        values[row] = nulls[row] ? 0 : values[row];
      }
      for (int row = 0; row < rows; row++) {
        long product = (mixed[row] ^ values[row]) * MULTIPLIER;
        mixed[row] = (product ^ (product >>> 32)) * MULTIPLIER;
      }
    }
    return mixed;
  }

  /** Returns the column's NULLs. */
  private boolean @Nullable [] fillWords(int key, Column column) {
    long[] values = words;
    if (column instanceof LongColumn longs) {
      System.arraycopy(longs.values(), 0, values, 0, longs.size());
      return longs.nulls();
    }
    if (column instanceof DictColumn coded && remember(key, coded)) {
      int[] known = entryHashes[key];
      int[] codes = coded.codes();
      for (int row = 0; row < coded.size(); row++) {
        values[row] = known[codes[row]];
      }
      return coded.nulls();
    }
    BytesColumn bytes = DictColumn.plain(column);
    for (int row = 0; row < bytes.size(); row++) {
      values[row] = hash(bytes, row);
    }
    return bytes.nulls();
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
    return (int) HASHER.hashBytesToLong(values.data(), values.offsets()[row], values.length(row));
  }
}
