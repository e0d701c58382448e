package winnow.verdict.index;

/**
 * A run's own Bloom filter, stored with it at about a byte a key. It is a tenth of the run's size
 * and every search reads it, so it stays in the page cache when the entries cannot. It then spares
 * 39 of 40 reads for keys that the run does not have.
 *
 * <p>Its {@link Blocks} keep the order of fingerprints. A fingerprint sets four bits of one block.
 */
final class RunSieve {
  private static final int BITS = Blocks.WORDS * Long.SIZE;
  private static final int KEYS_PER_BLOCK = BITS / 8;
  private static final int PROBES = 4;
  private static final int PROBE_BITS = Long.SIZE / PROBES;

  private RunSieve() {}

  /** Rounded up by a sixteenth at most, so that a large run's entries are written aligned. */
  static long blocksFor(long entries) {
    long blocks = Math.ceilDiv(entries, KEYS_PER_BLOCK);
    long unit = Math.clamp(Long.highestOneBit(blocks) / 16, 1, Blocks.BUFFERED);
    return Math.ceilDiv(blocks, unit) * unit;
  }

  /** Adds the next entries of a run, in order, to a sieve of this many blocks. */
  static void add(Blocks.Writer sieve, long blocks, long[] entries, int count) {
    long[] words = sieve.words;
    for (int i = 0; i < count; i++) {
      long fingerprint = RunEntry.fingerprint(entries[i]);
      int at = sieve.reach(RunEntry.home(fingerprint, blocks) * Blocks.WORDS);
      long bits = RunEntry.scatter(fingerprint);
      for (int probe = 0; probe < PROBES; probe++) {
        int bit = bit(bits, probe);
        words[at + (bit >>> 6)] |= 1L << bit;
      }
    }
  }

  /** Whether the fingerprint may be in the run. The cursor is in the fingerprint's home block. */
  static boolean passes(Blocks.Cursor block, long fingerprint) {
    long bits = RunEntry.scatter(fingerprint);
    long all = 1;
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bit(bits, probe);
      all &= block.word(bit >>> 6) >>> bit;
    }
    return all != 0;
  }

  private static int bit(long bits, int probe) {
    return ((char) (bits >>> (probe * PROBE_BITS)) * BITS) >>> PROBE_BITS;
  }
}
