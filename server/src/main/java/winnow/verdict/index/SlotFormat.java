package winnow.verdict.index;

/**
 * How a run's entries lie in its {@link Blocks}, as slots of equal width, lowest bit first. An
 * empty slot is zero. A narrow slot leaves out what its place tells:
 *
 * <pre>
 * slot = the fingerprint's low bits   the page less the one before the run's first
 * </pre>
 *
 * An entry lies at or soon after its home, so its fingerprint is the greatest with those low bits
 * that its block could hold. A wide slot is a whole {@link RunEntry}.
 */
final class SlotFormat {
  static final int WIDE_SLOTS = Blocks.WORDS;

  private static final int BLOCK_BITS = Blocks.WORDS * Long.SIZE;

  /** A slot is read as one word from any byte. */
  private static final int MAX_NARROW_BITS = Long.SIZE - Byte.SIZE;

  /** An entry lies this far before its block's end in about one run of 100 million in 300. */
  private static final long REACH_SLOTS = 128;

  /** The blocks of the key log that a run's entries may name, by their first pages. */
  record Pages(int first, int last) {
    /** For a run that was written before these were kept. */
    static final Pages ANY = new Pages(KeyLog.FIRST_PAGE, RunEntry.MAX_PAGE);

    private int bits() {
      return bitsOf(last - first + 1L);
    }
  }

  final int perBlock;

  private final int width;
  private final long slotMask;
  private final int pageBits;
  private final long pageBase;
  private final long printMask;
  private final double printsPerBlock;

  SlotFormat(int perBlock, long homes, Pages pages) {
    boolean wide = perBlock == WIDE_SLOTS;
    this.perBlock = perBlock;
    width = BLOCK_BITS / perBlock;
    slotMask = -1L >>> (Long.SIZE - width);
    pageBits = wide ? RunEntry.PAGE_BITS : pages.bits();
    pageBase = wide ? 0 : pages.first - 1;
    printMask = (1L << Math.min(RunEntry.FINGERPRINT_BITS, width - pageBits)) - 1;
    printsPerBlock = (double) RunEntry.FINGERPRINTS / homes * perBlock;
  }

  /** The most slots to a block that entries of evenly spread fingerprints are likely to fit. */
  static int narrowest(long homes, Pages pages) {
    int bits = pages.bits() + bitsOf(Math.ceilDiv(RunEntry.FINGERPRINTS * REACH_SLOTS, homes));
    return bits > MAX_NARROW_BITS ? WIDE_SLOTS : BLOCK_BITS / Math.max(bits, Integer.SIZE);
  }

  /** No fingerprint in the block is greater. */
  long ceiling(long block) {
    return Math.min(RunEntry.FINGERPRINTS - 1, (long) ((block + 1) * printsPerBlock) + 2);
  }

  /** The entry in a slot of the cursor's block, or {@link RunEntry#NONE}. */
  long read(Blocks.Cursor block, long ceiling, int slot) {
    return entryOf(block.bits(slot * width) & slotMask, ceiling);
  }

  /**
   * Fills an empty slot of the block that starts at {@code words[at]}.
   *
   * @return false if the entry would not be read back as it is
   */
  boolean write(long[] words, int at, long ceiling, int slot, long entry) {
    long value = valueOf(entry);
    int bit = slot * width;
    words[at + (bit >>> 6)] |= value << bit;
    words[at + ((bit + width - 1) >>> 6)] |= value >>> 1 >>> ~bit;
    return entryOf(value, ceiling) == entry;
  }

  private long valueOf(long entry) {
    long print = RunEntry.fingerprint(entry) & printMask;
    return (print << pageBits | (RunEntry.page(entry) - pageBase)) & slotMask;
  }

  private long entryOf(long value, long ceiling) {
    long fingerprint = ceiling - ((ceiling - (value >>> pageBits)) & printMask);
    long page = (value & ((1L << pageBits) - 1)) + pageBase;
    return (fingerprint << RunEntry.PAGE_BITS | page) & (-value >> 63);
  }

  private static int bitsOf(long greatest) {
    return Long.SIZE - Long.numberOfLeadingZeros(greatest);
  }
}
