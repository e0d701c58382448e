package winnow.cluster.ledger;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.wire.bytes.Wire;

/**
 * Where rounds end within one {@link Stamp}, counted from its first row.
 *
 * @param packed the rounds' lengths, as {@link Wire} writes numbers. A negative one repeats the
 *     length before it that many times.
 */
public record RoundEnds(byte[] packed) {
  /** From which a stamp may have several rounds that must not be split. */
  static final int LEVEL = 4;

  static final RoundEnds NONE = new RoundEnds(new byte[0]);

  /** So that a stamp fits a page, also while its clock stands. */
  private static final int MOST_ROUNDS = 500;

  boolean isFull() {
    return lengths().length >= MOST_ROUNDS;
  }

  /** The last end up to this offset, or 0. */
  long lastBy(long offset) {
    long end = 0;
    for (long length : lengths()) {
      if (end + length > offset) {
        break;
      }
      end += length;
    }
    return end;
  }

  /** With an end after all others. */
  RoundEnds plus(long offset) {
    long[] old = lengths();
    long[] all = Arrays.copyOf(old, old.length + 1);
    all[old.length] = offset - LongStream.of(old).sum();
    ByteBuf out = Unpooled.buffer();
    for (int first = 0, end = 0; first < all.length; first = end) {
      while (end < all.length && all[end] == all[first]) {
        end++;
      }
      Wire.putLong(out, all[first]);
      if (end > first + 1) {
        Wire.putLong(out, first + 1L - end);
      }
    }
    return new RoundEnds(ByteBufUtil.getBytes(out));
  }

  private long[] lengths() {
    LongStream.Builder all = LongStream.builder();
    long length = 0;
    for (ByteBuf in = Unpooled.wrappedBuffer(packed); in.isReadable(); ) {
      long number = Wire.getLong(in);
      length = number > 0 ? number : length;
      for (long left = number > 0 ? 1 : -number; left > 0; left--) {
        all.add(length);
      }
    }
    return all.build().toArray();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RoundEnds ends && Arrays.equals(packed, ends.packed);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(packed);
  }

  @Override
  public String toString() {
    return Arrays.toString(lengths());
  }
}
