package winnow.rows.segment;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Unpacks 8 longs or 16 ints at a time, on processors with 512-bit vectors. So many numbers fill
 * whole bytes, so one arrangement of bytes and shifts serves every step of a run.
 *
 * <p>Each method does what it can without reading or writing past an array, and returns how many
 * numbers that was. It may write a few more than asked. Use it only if {@link BitPacking#WIDE}.
 */
final class WideUnpacking {
  static final int MAX_LONG_BITS = 56;
  static final int MAX_INT_BITS = 25;

  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
  private static final int VECTOR_BYTES = 64;

  // By width, and then by the bit within a byte at which a run starts.
  private static final byte[] LONG_BYTES = arrangements(MAX_LONG_BITS, Long.BYTES);
  private static final byte[] INT_BYTES = arrangements(MAX_INT_BITS, Integer.BYTES);
  private static final long[] LONG_LANES = {0, 1, 2, 3, 4, 5, 6, 7};
  private static final int[] INT_LANES = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

  private static final int TRIAL_BITS = 13;
  private static final byte[] TRIAL = new byte[4 * WarmUp.ROWS];
  private static final long[] TRIAL_LONGS = new long[WarmUp.ROWS];
  private static final int[] TRIAL_INTS = new int[WarmUp.ROWS];

  static final WarmUp UNPACK_LONGS =
      new WarmUp(() -> unpack(TRIAL, 0, TRIAL_BITS, 1, 1, TRIAL_LONGS, 0, WarmUp.ROWS));
  static final WarmUp UNPACK_INTS =
      new WarmUp(() -> unpack(TRIAL, 0, TRIAL_BITS, 1, TRIAL_INTS, 0, WarmUp.ROWS));
  static final WarmUp MARK_LONGS =
      new WarmUp(() -> markLongs(TRIAL, 0, TRIAL_BITS, 1, 2, TRIAL_LONGS, WarmUp.ROWS));
  static final WarmUp MARK_INTS =
      new WarmUp(() -> markInts(TRIAL, 0, TRIAL_BITS, 1, 2, TRIAL_LONGS, WarmUp.ROWS));

  private WideUnpacking() {}

  /** False also without the optimising compiler, under which vectors are very slow. */
  static boolean isFast() {
    return ByteVector.SPECIES_PREFERRED.vectorByteSize() >= VECTOR_BYTES
        && !System.getProperty("java.vm.info", "").contains("emulated-client");
  }

  static int unpack(
      byte[] in, int bit, int width, long base, long step, long[] out, int at, int count) {
    int steps = Math.min(steps(in, bit, width, 8, count), (out.length - at) / 8);
    ByteVector order = ByteVector.fromArray(BYTES, LONG_BYTES, arrangement(width, bit));
    LongVector shifts = LongVector.fromArray(LONGS, LONG_LANES, 0).mul(width).add(bit).and(7);
    long mask = BitPacking.mask(width);
    for (int i = 0, from = bit >>> 3; i < steps; i++, from += width) {
      order
          .selectFrom(ByteVector.fromArray(BYTES, in, from))
          .reinterpretAsLongs()
          .lanewise(VectorOperators.LSHR, shifts)
          .and(mask)
          .mul(step)
          .add(base)
          .intoArray(out, at + 8 * i);
    }
    return Math.min(count, 8 * steps);
  }

  static int unpack(byte[] in, int bit, int width, int base, int[] out, int at, int count) {
    int steps = Math.min(steps(in, bit, width, 16, count), (out.length - at) / 16);
    ByteVector order = ByteVector.fromArray(BYTES, INT_BYTES, arrangement(width, bit));
    IntVector shifts = IntVector.fromArray(INTS, INT_LANES, 0).mul(width).add(bit).and(7);
    int mask = (int) BitPacking.mask(width);
    for (int i = 0, from = bit >>> 3; i < steps; i++, from += 2 * width) {
      order
          .selectFrom(ByteVector.fromArray(BYTES, in, from))
          .reinterpretAsInts()
          .lanewise(VectorOperators.LSHR, shifts)
          .and(mask)
          .add(base)
          .intoArray(out, at + 16 * i);
    }
    return Math.min(count, 16 * steps);
  }

  /** Marks which of a block's first rows are from least to most, in whole words of marks. */
  static int markInts(byte[] in, int bit, int width, int least, int most, long[] marks, int count) {
    int steps = steps(in, bit, width, 16, count) / 4 * 4;
    ByteVector order = ByteVector.fromArray(BYTES, INT_BYTES, arrangement(width, bit));
    IntVector shifts = IntVector.fromArray(INTS, INT_LANES, 0).mul(width).add(bit).and(7);
    int mask = (int) BitPacking.mask(width);
    for (int i = 0, from = bit >>> 3; i < steps; i++, from += 2 * width) {
      long passing =
          order
              .selectFrom(ByteVector.fromArray(BYTES, in, from))
              .reinterpretAsInts()
              .lanewise(VectorOperators.LSHR, shifts)
              .and(mask)
              .sub(least)
              .compare(VectorOperators.ULE, most - least)
              .toLong();
      marks[i >>> 2] |= passing << (16 * i);
    }
    return 16 * steps;
  }

  static int markLongs(
      byte[] in, int bit, int width, long least, long most, long[] marks, int count) {
    int steps = steps(in, bit, width, 8, count) / 8 * 8;
    ByteVector order = ByteVector.fromArray(BYTES, LONG_BYTES, arrangement(width, bit));
    LongVector shifts = LongVector.fromArray(LONGS, LONG_LANES, 0).mul(width).add(bit).and(7);
    long mask = BitPacking.mask(width);
    for (int i = 0, from = bit >>> 3; i < steps; i++, from += width) {
      long passing =
          order
              .selectFrom(ByteVector.fromArray(BYTES, in, from))
              .reinterpretAsLongs()
              .lanewise(VectorOperators.LSHR, shifts)
              .and(mask)
              .sub(least)
              .compare(VectorOperators.ULE, most - least)
              .toLong();
      marks[i >>> 3] |= passing << (8 * i);
    }
    return 8 * steps;
  }

  private static int steps(byte[] in, int bit, int width, int lanes, int count) {
    int wanted = (count + lanes - 1) / lanes;
    int room = in.length - VECTOR_BYTES - (bit >>> 3);
    return wanted * lanes / 8 * width <= room ? wanted : 0;
  }

  private static int arrangement(int width, int bit) {
    return (width * Byte.SIZE + (bit & 7)) * VECTOR_BYTES;
  }

  /** For each byte of a vector, which byte of the packed input it takes. */
  private static byte[] arrangements(int maxBits, int laneBytes) {
    byte[] table = new byte[arrangement(maxBits + 1, 0)];
    for (int width = 0; width <= maxBits; width++) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        for (int i = 0; i < VECTOR_BYTES; i++) {
          table[arrangement(width, bit) + i] =
              (byte) ((bit + i / laneBytes * width) / 8 + i % laneBytes);
        }
      }
    }
    return table;
  }
}
