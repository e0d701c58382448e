package winnow.verdict.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import winnow.base.row.BytesColumn;

/**
 * A cluster's hash of (table id, key bytes). Its top 32 bits place a key in a range, and its low
 * bits are the fingerprint, so a change here is a change of the index's format.
 */
public final class KeyHash {
  private final long seed;
  private final Hasher64 hasher;

  public KeyHash(long seed) {
    this.seed = seed;
    this.hasher = Hashing.komihash5_0(seed);
  }

  long seed() {
    return seed;
  }

  /** The hash of a key's {@link VersionedKeys identity}. */
  long of(long table, byte[] data, int from, int length) {
    return ofBytes(table, data, from, VersionedKeys.identityEnd(data, from, from + length));
  }

  private long ofBytes(long table, byte[] data, int from, int to) {
    long hash = (hasher.hashBytesToLong(data, from, to - from) ^ table) * 0x9E3779B97F4A7C15L;
    return hash ^ (hash >>> 32);
  }

  long of(long table, BytesColumn keys, int row) {
    return of(table, keys.data(), keys.offsets()[row], keys.length(row));
  }

  void all(long table, BytesColumn keys, int from, int to, long[] into) {
    byte[] data = keys.data();
    int[] starts = keys.offsets();
    for (int row = from; row < to; row++) {
      into[row] = of(table, data, starts[row], starts[row + 1] - starts[row]);
    }
  }

  /** The key's place in the hash space. */
  public long place(long table, BytesColumn keys, int row) {
    return of(table, keys, row) >>> 32;
  }

  /** The hash that a key of the log had before it got any branch. */
  long ofBase(long table, byte[] key, int length) {
    return ofBytes(table, key, 0, VersionedKeys.baseEnd(key, 0, length));
  }
}
