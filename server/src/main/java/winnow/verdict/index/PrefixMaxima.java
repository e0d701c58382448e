package winnow.verdict.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The greatest key of each prefix, for one table of one index. A key above its prefix's maximum, or
 * of a prefix that has none, has not been seen.
 *
 * <p>A prefix is a key's first {@code depth} bytes. The depth falls whenever there are too many
 * prefixes, so it comes to rest where the table's feeds, days or venues differ. Keys are cut short
 * before they are compared, which can only make one seem not to rise.
 *
 * <p>Bad memory here would let a resend win. So each use ends by checking a sum of all maxima.
 */
final class PrefixMaxima {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int MAX_KEY_BYTES = 96;
  private static final int MAX_PREFIXES = 4096;
  private static final int BYTES_PER_ARRAY = 24;

  /** How many keys may fail to rise in a new table, and at most in one that has long risen. */
  private static final long FIRST_CREDIT = 1 << 14;

  private static final long MAX_CREDIT = 1 << 22;

  /** What a checkpoint keeps of it. */
  record Stored(int depth, long credit, List<byte[]> maxima) {}

  /** Ascending, so a key's own is next to where the key would go. The arrays never change. */
  private final List<byte[]> maxima;

  private int depth;
  private long credit;
  private long bytes;

  /** Of the depth and the maxima's hashes. It changes by differences, so damage stays in it. */
  private long sum;

  PrefixMaxima() {
    this(new Stored(MAX_KEY_BYTES, FIRST_CREDIT, List.of()));
  }

  PrefixMaxima(Stored stored) {
    depth = stored.depth;
    credit = stored.credit;
    maxima = new ArrayList<>(stored.maxima);
    maxima.forEach(maximum -> bytes += BYTES_PER_ARRAY + maximum.length);
    sum = actualSum();
  }

  Stored store() {
    check();
    return new Stored(depth, credit, List.copyOf(maxima));
  }

  private long actualSum() {
    long actual = depth;
    for (byte[] maximum : maxima) {
      actual += HASHER.hashBytesToLong(maximum);
    }
    return actual;
  }

  private void check() {
    if (actualSum() != sum) {
      throw Damage.inMemory("list of rising keys");
    }
  }

  long bytes() {
    return bytes;
  }

  /**
   * Takes in rows {@code [from, to)}, and notes which of them rose.
   *
   * @param shared as {@link KeyBatch#shared}, if it is known
   */
  void raise(
      byte[] keys, int[] starts, char @Nullable [] shared, int from, int to, boolean[] rose) {
    for (int row = from; row < to; row++) {
      int place = placeOf(keys, starts[row], length(keys, starts, row));
      if (place >= 0) {
        for (rose[row] = true; row + 1 < to && follows(keys, starts, shared, row + 1); ) {
          rose[++row] = true;
        }
        set(place, Arrays.copyOfRange(keys, starts[row], starts[row] + length(keys, starts, row)));
      }
    }
    check();
  }

  /** Notes which of rows {@code [from, to)} are above their prefix's maximum, or have none. */
  void compare(
      byte[] keys, int[] starts, char @Nullable [] shared, int from, int to, boolean[] rose) {
    for (int row = from; row < to; row++) {
      rose[row] =
          (row > from && rose[row - 1] && follows(keys, starts, shared, row))
              || placeOf(keys, starts[row], length(keys, starts, row)) >= 0;
    }
    check();
  }

  /**
   * Notes how many new keys rose and how many did not. Returns whether it is still worth having.
   */
  boolean earn(int risen, int others) {
    credit = Math.min(MAX_CREDIT, credit + risen - others);
    return credit > 0;
  }

  /** Shortens the prefixes until there are half as many. Returns false if there is only one. */
  boolean halve() {
    if (maxima.size() < 2) {
      return false;
    }
    int[] shared = new int[maxima.size() - 1];
    Arrays.setAll(shared, i -> Arrays.mismatch(maxima.get(i), maxima.get(i + 1)));
    int[] sorted = shared.clone();
    Arrays.sort(sorted);
    sum -= depth;
    depth = sorted[maxima.size() / 2 - 1];
    sum += depth;
    int kept = 0;
    for (int i = 0; i < maxima.size(); i++) {
      if (i == shared.length || shared[i] < depth) {
        maxima.set(kept++, maxima.get(i));
      } else {
        bytes -= BYTES_PER_ARRAY + maxima.get(i).length;
        sum -= HASHER.hashBytesToLong(maxima.get(i));
      }
    }
    maxima.subList(kept, maxima.size()).clear();
    return true;
  }

  /** Where the key would go among the maxima, or -1 if its own prefix's is at least as great. */
  private int placeOf(byte[] keys, int from, int length) {
    int low = 0;
    for (int high = maxima.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      byte[] maximum = maxima.get(middle);
      if (Arrays.compareUnsigned(maximum, 0, maximum.length, keys, from, from + length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < maxima.size() && havePrefix(maxima.get(low), keys, from, length) ? -1 : low;
  }

  /** Whether a row has the prefix of the one before it, and is greater. */
  private boolean follows(byte[] keys, int[] starts, char @Nullable [] known, int row) {
    int shared = known == null ? KeyRows.UNKNOWN : known[row];
    return exceeds(
        keys, starts, row, shared == KeyRows.UNKNOWN ? shared(keys, starts, row) : shared);
  }

  private boolean exceeds(byte[] keys, int[] starts, int row, int shared) {
    int before = starts[row - 1] + shared;
    return shared >= depth
        && shared < length(keys, starts, row)
        && (before == starts[row] || (keys[starts[row] + shared] & 0xFF) > (keys[before] & 0xFF));
  }

  private static int shared(byte[] keys, int[] starts, int row) {
    int limit = Math.min(length(keys, starts, row), length(keys, starts, row - 1));
    return KeyBytes.shared(keys, starts[row], keys, starts[row - 1], limit);
  }

  private void set(int place, byte[] maximum) {
    sum += HASHER.hashBytesToLong(maximum);
    if (place > 0 && havePrefix(maxima.get(place - 1), maximum, 0, maximum.length)) {
      byte[] passed = maxima.set(place - 1, maximum);
      bytes += maximum.length - passed.length;
      sum -= HASHER.hashBytesToLong(passed);
      return;
    }
    maxima.add(place, maximum);
    bytes += BYTES_PER_ARRAY + maximum.length;
    if (maxima.size() > MAX_PREFIXES) {
      halve();
    }
  }

  private boolean havePrefix(byte[] maximum, byte[] keys, int from, int length) {
    return Arrays.equals(
        maximum, 0, Math.min(depth, maximum.length), keys, from, from + Math.min(depth, length));
  }

  private static int length(byte[] keys, int[] starts, int row) {
    return Math.min(
        MAX_KEY_BYTES, VersionedKeys.identityEnd(keys, starts[row], starts[row + 1]) - starts[row]);
  }
}
