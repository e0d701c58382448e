package winnow.rows.segment;

/**
 * A positive number that tests and divides its multiples by a multiplication, which is many times
 * quicker than a division.
 *
 * @param inverse of its odd part, modulo 2^64
 * @param shift how many factors of two it has
 */
record Divisor(long value, long inverse, int shift) {
  private static final int NEWTON_STEPS = 5;

  static Divisor of(long value) {
    int shift = Long.numberOfTrailingZeros(value);
    long odd = value >>> shift;
    // Right in 3 bits, and each step doubles that.
    long inverse = odd;
    for (int i = 0; i < NEWTON_STEPS; i++) {
      inverse *= 2 - odd * inverse;
    }
    return new Divisor(value, inverse, shift);
  }

  /**
   * The first of {@code [from, to)} whose unsigned distance from the base is no multiple, or to.
   */
  int firstNotDividing(long[] values, int from, int to, long base) {
    long most = Long.divideUnsigned(-1, value) + Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      if (Long.rotateRight((values[i] - base) * inverse, shift) + Long.MIN_VALUE > most) {
        return i;
      }
    }
    return to;
  }

  /** A distance that is no multiple gives an arbitrary quotient. */
  void divideDistances(long[] values, int count, long base, long[] quotients) {
    long factor = inverse;
    int bits = shift;
    for (int i = 0; i < count; i++) {
      quotients[i] = ((values[i] - base) >>> bits) * factor;
    }
  }
}
