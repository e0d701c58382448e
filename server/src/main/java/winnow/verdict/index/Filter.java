package winnow.verdict.index;

import java.lang.foreign.Arena;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter over all of an index's fingerprints, each within a block of four words, so that a
 * test and the insertion after it cost one cache miss between them.
 *
 * <p>It is never stored: words keep the order of fingerprints, so one sequential pass over the
 * checksummed runs builds it at any size. It is built a part at a time, so a new size never needs
 * room for two filters. A part that is not built yet lets everything pass.
 *
 * <p>A bit that bad memory clears would hide a key. So the top bit of a block's first word makes
 * the number of its set bits odd, which neither one flipped bit nor a wiped block keeps.
 */
final class Filter {
  /** At 2 GB a part is then under half a region of the collector, or it would take a whole one. */
  private static final int PART_BITS = 6;

  static final int PARTS = 1 << PART_BITS;

  private static final int PART_SHIFT = RunEntry.FINGERPRINT_BITS - PART_BITS;
  private static final int TOUCHED_KEYS = 256;
  private static final int BLOCK_WORDS = 4;
  private static final int MAX_PROBES = 2 * BLOCK_WORDS;
  private static final long ALL_PROBES = (1L << MAX_PROBES) - 1;

  /** As large as a chunk of entries, which has no checksum either while it is worked on. */
  private static final int WINDOW_WORDS = Entries.CHUNK;

  private static final long PARITY_BIT = Long.MIN_VALUE;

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
    private final @Nullable Arena arena;
    private final LongBuffer words;
    private final long blocks;

    /** Bit i says whether probe i is made. */
    private final long probes;

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed by free.
    Part(Size whole, boolean onHeap) {
      long room = whole.bytes / PARTS / Long.BYTES - SKIPPED_WORDS;
      blocks = Math.clamp(room / BLOCK_WORDS, 1, 1 << 25);
      int count = SKIPPED_WORDS + (int) blocks * BLOCK_WORDS;
      arena = onHeap ? null : Arena.ofShared();
      words = arena == null ? LongBuffer.allocate(count) : allocate(arena, count);
      probes = (1L << whole.probes) - 1;
      for (int block = SKIPPED_WORDS; block < count; block += BLOCK_WORDS) {
        words.put(block, PARITY_BIT);
      }
    }

    /** The words start as far into a block as those of an array do. */
    private static LongBuffer allocate(Arena arena, int count) {
      long lead = (BLOCK_WORDS - SKIPPED_WORDS) * Long.BYTES;
      return arena
          .allocate(lead + (long) count * Long.BYTES, BLOCK_WORDS * Long.BYTES)
          .asSlice(lead)
          .asByteBuffer()
          .order(ByteOrder.nativeOrder())
          .asLongBuffer();
    }

    void free() {
      if (arena != null && arena.scope().isAlive()) {
        arena.close();
      }
    }

    void add(long fingerprint) {
      add(fingerprint, block(fingerprint));
    }

    /** Adds the fingerprint, and tells whether it may have been there already. */
    private boolean add(long fingerprint, int block) {
      long bits = RunEntry.scatter(fingerprint);
      check(block);
      long added = probes == ALL_PROBES ? setAll(block, bits) : setSome(block, bits);
      seal(block);
      return added == 0;
    }

    private void seal(int block) {
      words.put(block, words.get(block) ^ (PARITY_BIT * (parity(block) ^ 1)));
    }

    private void check(int block) {
      if (parity(block) == 0) {
        throw Damage.inMemory("filter");
      }
    }

    private int parity(int block) {
      long folded =
          words.get(block) ^ words.get(block + 1) ^ words.get(block + 2) ^ words.get(block + 3);
      return Long.bitCount(folded) & 1;
    }

    /** The bits of a word that are not set, other than a parity bit. */
    private static long unset(int word, long value) {
      long parityBit = (((word - SKIPPED_WORDS) & (BLOCK_WORDS - 1)) - 1L) & PARITY_BIT;
      return ~(value | parityBit);
    }

    private long setAll(int block, long bits) {
      return set(block, both(bits, 0))
          | set(block + 1, both(bits, 1))
          | set(block + 2, both(bits, 2))
          | set(block + 3, both(bits, 3));
    }

    private long setSome(int block, long bits) {
      return set(block + word(bits, 0), mask(bits, 0))
          | set(block + word(bits, 1), mask(bits, 1))
          | set(block + word(bits, 2), mask(bits, 2))
          | set(block + word(bits, 3), mask(bits, 3));
    }

    /** Returns the bits that were not set before. */
    private long set(int word, long mask) {
      long before = words.get(word);
      words.put(word, before | mask);
      return mask & unset(word, before);
    }

    boolean mayContain(long fingerprint) {
      int block = block(fingerprint);
      long bits = RunEntry.scatter(fingerprint);
      check(block);
      long missing = 0;
      for (int i = 0; i < BLOCK_WORDS; i++) {
        int word = block + word(bits, i);
        missing |= mask(bits, i) & unset(word, words.get(word));
      }
      return missing == 0;
    }

    /**
     * Adds the entries of some runs, all of which belong to this part. Their bits are gathered for
     * a few blocks at a time, so that a block is checked and sealed once, and not for each of its
     * keys.
     */
    void addAll(List<Entries> sources) {
      List<Entries.Chunked> runs = sources.stream().map(Entries.Chunked::new).toList();
      long[] window = new long[WINDOW_WORDS];
      for (int first = SKIPPED_WORDS;
          runs.stream().anyMatch(run -> run.available() > 0);
          first += WINDOW_WORDS) {
        for (Entries.Chunked run : runs) {
          while (run.available() > 0) {
            run.at = gather(run.chunk, run.at, run.end, window, first);
            if (run.at < run.end) {
              break;
            }
          }
        }
        setFrom(window, first);
      }
    }

    /** Returns the first of the entries {@code [from, to)} that lies beyond the window. */
    private int gather(long[] entries, int from, int to, long[] window, int first) {
      for (int i = from; i < to; i++) {
        long fingerprint = RunEntry.fingerprint(entries[i]);
        int block = block(fingerprint) - first;
        if (block >= WINDOW_WORDS) {
          return i;
        } else if (block < 0) {
          throw Damage.inMemory("reading of a run");
        }
        long bits = RunEntry.scatter(fingerprint);
        window[block + word(bits, 0)] |= mask(bits, 0);
        window[block + word(bits, 1)] |= mask(bits, 1);
        window[block + word(bits, 2)] |= mask(bits, 2);
        window[block + word(bits, 3)] |= mask(bits, 3);
      }
      return to;
    }

    /** Moves the window's bits to the words from {@code first} on. */
    private void setFrom(long[] window, int first) {
      int count = Math.min(WINDOW_WORDS, words.capacity() - first);
      for (int at = 0; at < count; at += BLOCK_WORDS) {
        check(first + at);
        for (int word = at; word < at + BLOCK_WORDS; word++) {
          var _ = set(first + word, window[word]);
        }
        seal(first + at);
      }
      Arrays.fill(window, 0);
    }

    private int block(long fingerprint) {
      long block = ((fingerprint & ((1L << PART_SHIFT) - 1)) * blocks) >>> PART_SHIFT;
      return SKIPPED_WORDS + (int) block * BLOCK_WORDS;
    }

    /** Keys start at different words, so that any number of probes fills them evenly. */
    private int word(long bits, int i) {
      return probes == ALL_PROBES ? i : ((int) (bits >>> 62) + i) & (BLOCK_WORDS - 1);
    }

    /** What {@link #mask} gives when every probe is made, as it is while memory is plentiful. */
    private static long both(long bits, int i) {
      return 1L << (bits >>> (14 + 12 * i)) | 1L << (bits >>> (20 + 12 * i));
    }

    /** Probes i and i + 4. A shift takes the low six bits of its distance. */
    private long mask(long bits, int i) {
      return (probes >>> i & 1) << (bits >>> (14 + 12 * i))
          | (probes >>> (i + BLOCK_WORDS) & 1) << (bits >>> (20 + 12 * i));
    }
  }

  private final Part unbuilt = new Part(Size.NONE, true);
  private final Part[] parts = new Part[PARTS];
  private final long[] fingerprints = new long[TOUCHED_KEYS];
  private final int[] blocks = new int[TOUCHED_KEYS];
  private boolean empty = true;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that warm the cache.
  private long touched;

  Filter() {
    Arrays.fill(parts, unbuilt);
  }

  /** Gives up its memory, and lets everything pass. */
  void clear() {
    Arrays.stream(parts).forEach(Part::free);
    Arrays.fill(parts, unbuilt);
    empty = true;
  }

  /** The first fingerprint of a part, or the end of the one before. */
  static long start(int part) {
    return (long) part << PART_SHIFT;
  }

  void replace(int part, Part built) {
    parts[part].free();
    parts[part] = built;
    empty = false;
  }

  long bytes() {
    return Arrays.stream(parts).mapToLong(part -> part.words.capacity()).sum() * Long.BYTES;
  }

  /** Adds the fingerprints of hashes {@code [from, to)}, and notes which may have been there. */
  void screen(long[] hashes, int from, int to, int fingerprintBits, boolean[] passed) {
    if (empty) {
      Arrays.fill(passed, from, to, true);
      return;
    }
    for (int first = from; first < to; first += TOUCHED_KEYS) {
      int count = Math.min(TOUCHED_KEYS, to - first);
      locate(hashes, first, count, fingerprintBits);
      touch(count);
      for (int i = 0; i < count; i++) {
        passed[first + i] = partOf(fingerprints[i]).add(fingerprints[i], blocks[i]);
      }
    }
  }

  private void locate(long[] hashes, int first, int count, int fingerprintBits) {
    for (int i = 0; i < count; i++) {
      long fingerprint = RunEntry.fingerprintOfHash(hashes[first + i], fingerprintBits);
      fingerprints[i] = fingerprint;
      blocks[i] = partOf(fingerprint).block(fingerprint);
    }
  }

  /**
   * The shorter this loop is, the more of its cache misses overlap. An array is not aligned to
   * cache lines, so a block can lie in two.
   */
  private void touch(int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      LongBuffer words = partOf(fingerprints[i]).words;
      read += words.get(blocks[i]) + words.get(blocks[i] + BLOCK_WORDS - 1);
    }
    touched = read;
  }

  boolean mayContain(long fingerprint) {
    return partOf(fingerprint).mayContain(fingerprint);
  }

  private Part partOf(long fingerprint) {
    return parts[(int) (fingerprint >>> PART_SHIFT) & (PARTS - 1)];
  }
}
