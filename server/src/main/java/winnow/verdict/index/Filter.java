package winnow.verdict.index;

import java.util.Arrays;

/**
 * A Bloom filter over all of an index's fingerprints, each within a block of four words, so that a
 * test and the insertion after it cost one cache miss between them.
 *
 * <p>It is never stored: words keep the order of fingerprints, so one sequential pass over the
 * checksummed runs builds it at any size. It is built a part at a time, so a new size never needs
 * room for two filters. A part that is not built yet lets everything pass.
 */
final class Filter {
  private static final int PART_BITS = 4;
  static final int PARTS = 1 << PART_BITS;

  private static final int PART_SHIFT = RunEntry.FINGERPRINT_BITS - PART_BITS;
  private static final int BLOCK_WORDS = 4;
  private static final int MAX_PROBES = 2 * BLOCK_WORDS;

  /** With an array's header, these keep a large part's blocks from straddling cache lines. */
  private static final int SKIPPED_WORDS = 2;

  /** How large a filter is, and how many bits of a block each fingerprint sets. */
  record Size(long bytes, int probes) {
    static final Size NONE = new Size(0, 0);

    /** With the number of probes that lets the fewest new keys pass when it holds this many. */
    static Size tuned(long bytes, long keys) {
      double bitsPerKey = (double) bytes * Byte.SIZE / Math.max(1, keys);
      return new Size(bytes, Math.clamp(Math.round(0.62 * bitsPerKey), 1, MAX_PROBES));
    }
  }

  /** The filter of one slice of the fingerprints. */
  static final class Part {
    private final long[] words;
    private final long blocks;

    /** Bit i says whether probe i is made. */
    private final long probes;

    Part(Size whole) {
      long room = whole.bytes / PARTS / Long.BYTES - SKIPPED_WORDS;
      blocks = Math.clamp(room / BLOCK_WORDS, 1, 1 << 28);
      words = new long[SKIPPED_WORDS + (int) blocks * BLOCK_WORDS];
      probes = (1L << whole.probes) - 1;
    }

    /** Adds the fingerprint, and tells whether it may have been there already. */
    boolean add(long fingerprint) {
      int block = block(fingerprint);
      long bits = RunEntry.scatter(fingerprint);
      long missing = 0;
      for (int i = 0; i < BLOCK_WORDS; i++) {
        int word = block + word(bits, i);
        long mask = mask(bits, i);
        missing |= mask & ~words[word];
        words[word] |= mask;
      }
      return missing == 0;
    }

    boolean mayContain(long fingerprint) {
      int block = block(fingerprint);
      long bits = RunEntry.scatter(fingerprint);
      long missing = 0;
      for (int i = 0; i < BLOCK_WORDS; i++) {
        missing |= mask(bits, i) & ~words[block + word(bits, i)];
      }
      return missing == 0;
    }

    /** Reads both ends of the fingerprint's block, so that many cache misses can overlap. */
    long touch(long fingerprint) {
      int block = block(fingerprint);
      return words[block] ^ words[block + BLOCK_WORDS - 1];
    }

    void addAll(Entries entries) {
      long[] chunk = new long[Entries.CHUNK];
      for (int count; (count = entries.next(chunk)) > 0; ) {
        for (int i = 0; i < count; i++) {
          add(RunEntry.fingerprint(chunk[i]));
        }
      }
    }

    private int block(long fingerprint) {
      long block = ((fingerprint & ((1L << PART_SHIFT) - 1)) * blocks) >>> PART_SHIFT;
      return SKIPPED_WORDS + (int) block * BLOCK_WORDS;
    }

    /** Keys start at different words, so that any number of probes fills them evenly. */
    private static int word(long bits, int i) {
      return ((int) (bits >>> 62) + i) & (BLOCK_WORDS - 1);
    }

    /** Probes i and i + 4. A shift takes the low six bits of its distance. */
    private long mask(long bits, int i) {
      return (probes >>> i & 1) << (bits >>> (14 + 12 * i))
          | (probes >>> (i + BLOCK_WORDS) & 1) << (bits >>> (20 + 12 * i));
    }
  }

  private final Part[] parts = new Part[PARTS];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that warm the cache.
  private long touched;

  Filter() {
    Arrays.fill(parts, new Part(Size.NONE));
  }

  /** The first fingerprint of a part, or the end of the one before. */
  static long start(int part) {
    return (long) part << PART_SHIFT;
  }

  void replace(int part, Part built) {
    parts[part] = built;
  }

  long bytes() {
    return Arrays.stream(parts).mapToLong(part -> part.words.length).sum() * Long.BYTES;
  }

  /** Adds the fingerprints of hashes {@code [from, to)}, and notes which may have been there. */
  void screen(long[] hashes, int from, int to, int fingerprintBits, boolean[] passed) {
    long read = 0;
    for (int i = from; i < to; i++) {
      long fingerprint = RunEntry.fingerprintOfHash(hashes[i], fingerprintBits);
      read += partOf(fingerprint).touch(fingerprint);
    }
    touched = read;
    for (int i = from; i < to; i++) {
      long fingerprint = RunEntry.fingerprintOfHash(hashes[i], fingerprintBits);
      passed[i] = partOf(fingerprint).add(fingerprint);
    }
  }

  boolean mayContain(long fingerprint) {
    return partOf(fingerprint).mayContain(fingerprint);
  }

  private Part partOf(long fingerprint) {
    return parts[(int) (fingerprint >>> PART_SHIFT) & (PARTS - 1)];
  }
}
