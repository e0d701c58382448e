package winnow.cluster.ledger.catalog;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The names that have left the {@link NameHistory}, as a Bloom filter of a fixed size. One that it
 * may have counts as having meant something that is gone, so a false hit can only refuse a read.
 *
 * @param until none of them has meant anything at this watermark or later
 * @param bits as {@link BitSet#toByteArray} gives them; never modified
 */
public record ForgottenNames(long until, byte[] bits) {
  public static final int LEVEL = 4;
  static final ForgottenNames NONE = new ForgottenNames(0, new byte[0]);

  /** With these, one new name in a hundred is a false hit after 100,000 have been forgotten. */
  private static final int BITS = 1 << 20;

  private static final int PROBES = 4;

  boolean mayHave(String name) {
    return placesOf(name).allMatch(at -> at / 8 < bits.length && (bits[at / 8] >> at % 8 & 1) != 0);
  }

  ForgottenNames plus(Collection<String> names, long theirUntil) {
    BitSet all = BitSet.valueOf(bits);
    names.forEach(name -> placesOf(name).forEach(all::set));
    return new ForgottenNames(Math.max(until, theirUntil), all.toByteArray());
  }

  private static IntStream placesOf(String name) {
    HashCode hash = Hashing.murmur3_128().hashString(name, StandardCharsets.UTF_8);
    int first = (int) hash.asLong();
    int step = (int) (hash.asLong() >>> Integer.SIZE) | 1;
    return IntStream.range(0, PROBES).map(probe -> Math.floorMod(first + probe * step, BITS));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ForgottenNames names
        && until == names.until
        && Arrays.equals(bits, names.bits);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(until);
  }
}
