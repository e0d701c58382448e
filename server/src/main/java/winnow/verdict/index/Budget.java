package winnow.verdict.index;

import java.util.List;

/**
 * How an index spends its memory, and how it trades merging against probing.
 *
 * @param bytes of the heap
 * @param reserveBytes outside the heap. They are the page cache's until the filter needs them.
 */
public record Budget(long bytes, long reserveBytes) {

  private static final int MAX_MEMTABLE_BYTES = 4 << 20;
  private static final int MIN_MERGE_BLOCKS = 128;
  private static final long MAX_MAXIMA_BYTES = 1 << 20;
  private static final long MIN_FILTER_BYTES = 64 << 10;

  /** A filter grows when it has fewer bytes a key than this, to {@link #FILTER_GROWTH} times it. */
  private static final double FILTER_BYTES_PER_KEY = 2;

  private static final int FILTER_GROWTH = 3;

  /** With fewer bytes a key on the heap, the reserve spares more reads as filter than as cache. */
  private static final double RESERVE_BYTES_PER_KEY = 1.6;

  /** Below this, so many new keys pass the filter that fewer runs are worth more merging. */
  private static final double WEAK_FILTER_BYTES_PER_KEY = 0.4;

  private static final double WEAK_FILTER_EAGERNESS = 7;
  private static final double YOUNG_TIMES = 2.9;

  /**
   * From this on, so few new keys pass the filter that young runs are not worth a merge of their
   * own. They wait until they are {@link #isWorthWriting worth writing}, unless they are too many.
   */
  private static final double STRONG_FILTER_BYTES_PER_KEY = 1.2;

  private static final double MOST_YOUNG_RUNS = 18;

  /** A merge of so many buffers about 3 MB. */
  private static final long BYTES_FOR_MANY_INPUTS = 32 << 20;

  private static final double LEAST_OLD_TIMES = 3.5;
  private static final int LEAST_YOUNG_MEMTABLES = 7;

  /** With no reserve. */
  public Budget(long bytes) {
    this(bytes, 0);
  }

  public Budget times(double share) {
    return new Budget((long) (bytes * share), (long) (reserveBytes * share));
  }

  int memtableBytes() {
    int wanted = Math.clamp(bytes / 16, Memtable.MIN_BYTES, MAX_MEMTABLE_BYTES);
    return wanted - wanted % Memtable.MIN_BYTES;
  }

  /** Without a filter there is room for one whose runs are as large as four merged would be. */
  int memtableBytes(boolean filtered) {
    return filtered ? memtableBytes() : 4 * memtableBytes();
  }

  /** It differs by the salt, or a shard's copies would all stop to write theirs at the same key. */
  int firstMemtableBytes(long salt) {
    return (int) (memtableBytes() * patience(salt) / 32);
  }

  /** For the maxima of {@link Rising}, which leave room in it for any hints. */
  long maximaBytes() {
    return Math.min(bytes / 32, MAX_MAXIMA_BYTES);
  }

  /** How many hints each {@link VersionSearch} may keep. */
  int hints() {
    return (int) Long.highestOneBit(Math.max(1, maximaBytes() / 8 / Long.BYTES));
  }

  /**
   * The size the filter should have, which is the present size unless a new one is worth its build.
   */
  Filter.Size filterSize(Filter.Size present, long keys) {
    long wanted = filterBytes(present.bytes(), keys);
    boolean fits = Filter.Size.tuned(wanted, keys).probes() * 4 >= present.probes() * 3;
    return wanted == present.bytes() && fits ? present : Filter.Size.tuned(wanted, keys * 9 / 8);
  }

  /**
   * The last parts are, so the heap holds no more than its share while a larger filter is built.
   */
  boolean isOnHeap(Filter.Size size, int part) {
    return reserveBytes == 0
        || size.bytes() / Filter.PARTS * (Filter.PARTS - part) <= filterLimit(bytes);
  }

  private long filterLimit(long total) {
    // One more part exists while a filter is built.
    long room = (total - memtableBytes() - maximaBytes()) * Filter.PARTS / (Filter.PARTS + 1);
    return Math.max(Long.BYTES, room & -Long.BYTES);
  }

  private long filterBytes(long presentBytes, long keys) {
    long limit = filterLimit(bytes);
    if (limit < keys * RESERVE_BYTES_PER_KEY) {
      limit = filterLimit(bytes + reserveBytes);
    }
    boolean crowded = presentBytes < keys * FILTER_BYTES_PER_KEY && presentBytes * 8 / 7 < limit;
    if (presentBytes > 0 && presentBytes <= limit && !crowded) {
      return presentBytes;
    }
    long roomy = Math.max(MIN_FILTER_BYTES, (long) (keys * FILTER_BYTES_PER_KEY * FILTER_GROWTH));
    return roomy > limit / 2 ? limit : roomy & -Long.BYTES;
  }

  /**
   * Where the runs to merge start, or -1. Runs are oldest first, and a run is merged with all after
   * it once those together are some times its size.
   */
  int firstToMerge(List<Run> runs, long keys, boolean young) {
    double eagerness =
        bytes + reserveBytes < keys * WEAK_FILTER_BYTES_PER_KEY ? WEAK_FILTER_EAGERNESS : 1;
    boolean roomy =
        bytes >= BYTES_FOR_MANY_INPUTS
            && bytes + reserveBytes >= keys * STRONG_FILTER_BYTES_PER_KEY;
    double youngTimes = roomy ? MOST_YOUNG_RUNS : YOUNG_TIMES;
    int first = -1;
    long newer = 0;
    for (int i = runs.size() - 1; i >= 0; i--) {
      Run run = runs.get(i);
      double times = young ? youngTimes : LEAST_OLD_TIMES * patience(run);
      if (newer * eagerness >= run.count() * times) {
        first = i;
      }
      newer += run.count();
    }
    return first;
  }

  /** Whether young runs have grown so large that they should become one run on the disk. */
  boolean isWorthWriting(List<Run> young) {
    long entries = young.stream().mapToLong(Run::count).sum();
    return entries >= memtableSlots() * LEAST_YOUNG_MEMTABLES * patience(young.getFirst());
  }

  /**
   * How many blocks a merge buffers of each file. It keeps them between its steps, and all the
   * shards of a node may be merging.
   */
  int mergeBlocks() {
    return Integer.highestOneBit(
        Math.clamp(bytes / 64 / Blocks.BYTES, MIN_MERGE_BLOCKS, Blocks.BUFFERED));
  }

  /** How many entries a merge writes in a step, even if no keys arrive. */
  long leastMergeStep() {
    return memtableSlots() / 16;
  }

  private long memtableSlots() {
    return memtableBytes() / Long.BYTES;
  }

  /**
   * From 1 to 2, by the run's salt. All shards and their copies grow in step, and would otherwise
   * reach each merge at the same row.
   */
  private static double patience(Run run) {
    return patience(run.shape().salt());
  }

  private static double patience(long salt) {
    return 1 + (RunEntry.scatter(salt) >>> 11) * 0x1p-53;
  }
}
