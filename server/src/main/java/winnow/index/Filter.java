package winnow.index;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A Bloom filter over all of an index's fingerprints, each within one word, so that a test and the
 * insertion after it cost one cache miss between them.
 *
 * <p>It is never stored: words keep the order of fingerprints, so one sequential pass over the
 * checksummed runs builds it at any size. It is built a part at a time, so a new size never needs
 * room for two filters. A part that is not built yet lets everything pass.
 */
final class Filter {
  private static final int PART_BITS = 4;
  static final int PARTS = 1 << PART_BITS;

  private static final int PART_SHIFT = Entry.FINGERPRINT_BITS - PART_BITS;
  private static final int MAX_PROBES = 6;
  private static final int PATTERNS = 1024;

  /** For each number of probes, words with that many bits set. A key takes one, and rotates it. */
  private static final long[][] PATTERNS_BY_PROBES = patterns();

  /** How large a filter is, and how many bits of a word each fingerprint sets. */
  record Size(long bytes, int probes) {
    static final Size NONE = new Size(0, 0);

    /** With the number of probes that lets the fewest new keys pass when it holds this many. */
    static Size tuned(long bytes, long keys) {
      double bitsPerKey = (double) bytes * Byte.SIZE / Math.max(1, keys);
      return new Size(bytes, Math.clamp(Math.round(0.55 * bitsPerKey), 1, MAX_PROBES));
    }
  }

  /** The filter of one slice of the fingerprints. */
  static final class Part {
    private final long[] words;
    private final long[] patterns;

    Part(Size whole) {
      words = new long[Math.clamp(whole.bytes / PARTS / Long.BYTES, 1, 1 << 30)];
      patterns = PATTERNS_BY_PROBES[whole.probes];
    }

    /** Adds the fingerprint, and tells whether it may have been there already. */
    boolean add(long fingerprint) {
      int word = word(fingerprint);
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

    private int word(long fingerprint) {
      return (int) (((fingerprint & ((1L << PART_SHIFT) - 1)) * words.length) >>> PART_SHIFT);
    }

    private long mask(long fingerprint) {
      long bits = fingerprint * 0xD6E8FEB86659FD93L;
      return Long.rotateLeft(patterns[(int) (bits >>> 48) & (PATTERNS - 1)], (int) (bits >>> 58));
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
      read += touch(Entry.fingerprintOfHash(hashes[i], fingerprintBits));
    }
    touched = read;
    for (int i = from; i < to; i++) {
      long fingerprint = Entry.fingerprintOfHash(hashes[i], fingerprintBits);
      passed[i] = partOf(fingerprint).add(fingerprint);
    }
  }

  /** Reads the fingerprint's word, so that many cache misses can overlap. */
  private long touch(long fingerprint) {
    Part part = partOf(fingerprint);
    return part.words[part.word(fingerprint)];
  }

  boolean mayContain(long fingerprint) {
    return (partOf(fingerprint).mask(fingerprint) & ~touch(fingerprint)) == 0;
  }

  private static long[][] patterns() {
    long[][] patterns = new long[MAX_PROBES + 1][PATTERNS];
    SplittableRandom fixed = new SplittableRandom(0);
    for (int probes = 1; probes <= MAX_PROBES; probes++) {
      for (int i = 0; i < PATTERNS; i++) {
        while (Long.bitCount(patterns[probes][i]) < probes) {
          patterns[probes][i] |= 1L << fixed.nextInt(Long.SIZE);
        }
      }
    }
    return patterns;
  }

  private Part partOf(long fingerprint) {
    return parts[(int) (fingerprint >>> PART_SHIFT) & (PARTS - 1)];
  }
}
