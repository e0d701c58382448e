package winnow.index;

/**
 * A Bloom filter over all of an index's fingerprints, each within one word, so that a test and the
 * insertion after it cost one cache miss between them. It is never stored: words keep the order of
 * fingerprints, so one sequential pass over the checksummed runs builds it at any size.
 */
final class Filter {
  private static final int MAX_PROBES = 6;
  private static final int BITS_PER_PROBE = 6;

  /** How large a filter is, and how many bits of a word each fingerprint sets. */
  record Size(long bytes, int probes) {
    static final Size NONE = new Size(0, 0);

    /** With the number of probes that lets the fewest new keys pass when it holds this many. */
    static Size tuned(long bytes, long keys) {
      double bitsPerKey = (double) bytes * Byte.SIZE / Math.max(1, keys);
      return new Size(bytes, Math.clamp(Math.round(0.55 * bitsPerKey), 1, MAX_PROBES));
    }
  }

  private final Size size;
  private final long[] words;
  private final int probes;

  Filter(Size size) {
    this.size = size;
    this.words = new long[(int) Math.clamp(size.bytes / Long.BYTES, 1, 1 << 30)];
    this.probes = size.probes;
  }

  Size size() {
    return size;
  }

  /** Reads the fingerprint's word, so that many cache misses can overlap. */
  long touch(long fingerprint) {
    return words[(int) Entry.home(fingerprint, words.length)];
  }

  boolean mayContain(long fingerprint) {
    return (mask(fingerprint) & ~touch(fingerprint)) == 0;
  }

  /** Adds the fingerprint, and tells whether it may have been there already. */
  boolean add(long fingerprint) {
    int word = (int) Entry.home(fingerprint, words.length);
    long before = words[word];
    long after = before | mask(fingerprint);
    words[word] = after;
    return after == before;
  }

  void addAll(Entries entries) {
    long[] chunk = new long[Entries.CHUNK];
    for (int count; (count = entries.next(chunk)) > 0; ) {
      for (int i = 0; i < count; i++) {
        add(Entry.fingerprint(chunk[i]));
      }
    }
  }

  private long mask(long fingerprint) {
    long bits = fingerprint * 0xD6E8FEB86659FD93L;
    bits ^= bits >>> 32;
    long mask = 0;
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      mask |= (long) ((probe - probes) >>> 31) << (bits >>> (probe * BITS_PER_PROBE));
    }
    return mask;
  }
}
