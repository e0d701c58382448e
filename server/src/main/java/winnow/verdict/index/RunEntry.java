package winnow.verdict.index;

/**
 * One long that nominates a block of the key log: a zero bit, 36 bits of fingerprint, and 27 bits
 * for the block's first page, counted from 1. So entries sort by fingerprint, and none is zero.
 */
final class RunEntry {
  static final int FINGERPRINT_BITS = 36;
  static final long FINGERPRINTS = 1L << FINGERPRINT_BITS;
  static final int PAGE_BITS = 27;
  static final int MAX_PAGE = (1 << PAGE_BITS) - 1;
  static final long NONE = 0;

  private RunEntry() {}

  /** The low {@code bits} of a hash, as the leading bits of a fingerprint. */
  static long fingerprintOfHash(long hash, int bits) {
    return (hash << (Long.SIZE - bits)) >>> (Long.SIZE - FINGERPRINT_BITS);
  }

  static long of(long fingerprint, int page) {
    return fingerprint << PAGE_BITS | page;
  }

  static long fingerprint(long entry) {
    return entry >>> PAGE_BITS;
  }

  static int page(long entry) {
    return (int) entry & MAX_PAGE;
  }

  /** Bits that look random, for a filter to choose its probes by. Stored sieves depend on it. */
  static long scatter(long value) {
    long bits = value * 0xD6E8FEB86659FD93L;
    return (bits ^ (bits >>> 32)) * 0xD6E8FEB86659FD93L;
  }

  /** Spreads fingerprints evenly over {@code [0, slots)}, keeping their order. */
  static long home(long fingerprint, long slots) {
    return Math.multiplyHigh(fingerprint << PAGE_BITS, slots << 1);
  }
}
