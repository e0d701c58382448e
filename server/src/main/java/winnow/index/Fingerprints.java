package winnow.index;

import winnow.row.BytesColumn;
import winnow.row.LittleEndian;

/** Stands in for a piece's keys: one value that holds the low five bytes of each key's hash. */
public final class Fingerprints {
  private static final int BYTES = 5;

  private Fingerprints() {}

  public static long[] hashes(KeyHash hash, long table, BytesColumn keys) {
    long[] hashes = new long[keys.size()];
    hash.all(table, keys, hashes, 0);
    return hashes;
  }

  public static BytesColumn gather(long[] hashes, int[] rows) {
    byte[] data = new byte[rows.length * BYTES + Long.BYTES - BYTES];
    for (int i = 0; i < rows.length; i++) {
      LittleEndian.putLong(data, i * BYTES, hashes[rows[i]]);
    }
    return new BytesColumn(data, new int[] {0, data.length}, null, 1);
  }

  /** Only the low five bytes of the result are the row's. */
  static long hashOf(Piece piece, int row) {
    return LittleEndian.getLong(piece.keys().data(), row * BYTES);
  }
}
