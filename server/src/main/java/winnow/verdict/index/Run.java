package winnow.verdict.index;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;

/**
 * An immutable file of sorted entries, laid out as an ordered hash table so that it is searched
 * with one read and no index in memory.
 *
 * <p>The file is two sections of {@link Blocks}: a {@link RunSieve}, which may be empty, and the
 * slots. {@link SlotFormat} has their layout. An entry lies in its home slot, or right after the
 * entry before it if that is later. The manifest holds the version and the {@link Shape}.
 */
final class Run implements AutoCloseable {
  /**
   * What the manifest knows of a run.
   *
   * @param salt tells its blocks from those of any other run
   * @param homes the number of home slots
   * @param blocks of slots
   */
  record Shape(
      int id,
      long salt,
      long entries,
      long homes,
      long blocks,
      long sieveBlocks,
      int slotsPerBlock,
      SlotFormat.Pages pages) {}

  private static final int PROBED_BLOCKS = 2;
  private static final int SAMPLED_KEYS = 24;

  /** How many reads from memory are started together. */
  static final int TOUCHED_KEYS = 32;

  /** How many reads from the disk are started together, while as many before them are used. */
  static final int FETCHED_PAGES = 1024;

  private final String name;
  private final Shape shape;
  private final DiskFile file;
  private final Blocks sieve;
  private final Blocks slots;
  private final SlotFormat format;
  private volatile boolean named;
  private boolean synced;
  private boolean favoured;
  private @Nullable Addition addition;
  private volatile @Nullable Long sum;

  Run(String name, Shape shape, DiskFile file, boolean synced) {
    this.name = name;
    this.shape = shape;
    this.file = file;
    this.synced = synced;
    this.named = synced;
    this.format = new SlotFormat(shape.slotsPerBlock, shape.homes, shape.pages);
    this.sieve = new Blocks(name, file, shape.salt, 0, shape.sieveBlocks);
    this.slots = new Blocks(name, file, shape.salt, shape.sieveBlocks, shape.blocks);
  }

  static Run open(Disk disk, String name, Shape shape) {
    if (!disk.exists(name)) {
      throw Damage.in(name, "it is missing");
    }
    DiskFile file = disk.open(name);
    if (file.size() != (shape.sieveBlocks + shape.blocks) * Blocks.BYTES) {
      file.close();
      throw Damage.in(name, "it has the wrong length");
    }
    return new Run(name, shape, file, true);
  }

  String name() {
    return name;
  }

  Shape shape() {
    return shape;
  }

  long count() {
    return shape.entries;
  }

  /** Of the {@link Memtable#summand}s of its entries. It reads all that {@link #addUp} has not. */
  long sum() {
    addUp(Long.MAX_VALUE, Blocks.BUFFERED);
    return Objects.requireNonNull(sum);
  }

  /**
   * Reads about so many more entries for the {@link #sum}, and checks that the sieve hides none.
   * Returns whether the sum is known. For one thread at a time.
   */
  boolean addUp(long entries, int bufferedBlocks) {
    if (sum == null) {
      Addition soFar = addition == null ? new Addition(bufferedBlocks) : addition;
      boolean whole = soFar.advance(entries);
      addition = whole ? null : soFar;
      sum = whole ? soFar.total : null;
    }
    return sum != null;
  }

  private void checkSieve(Blocks.Cursor sifting, long[] entries, int count) {
    long entered = -1;
    for (int i = 0; i < count; i++) {
      long fingerprint = RunEntry.fingerprint(entries[i]);
      long block = sieveBlock(fingerprint);
      if (block != entered) {
        sifting.enter(block);
        entered = block;
      }
      if (!RunSieve.passes(sifting, fingerprint)) {
        throw Damage.in(name, "its sieve lacks a key");
      }
    }
  }

  /** Whether a checkpoint has named it, or is about to. */
  boolean isNamed() {
    return named;
  }

  void markNamed() {
    named = true;
  }

  void sync() {
    if (!synced) {
      file.sync();
      synced = true;
    }
  }

  /**
   * Adds the blocks of the key log that the fingerprints of the first keys nominate. Returns
   * whether it seemed to wait for the disk.
   */
  boolean nominate(Wanted wanted, int[] keys, int count, Nominations into) {
    int[] passed = keys;
    int passers = count;
    if (sieve.count() > 0 && !hasMost(wanted, keys, count)) {
      passed = new int[count];
      passers = sift(wanted, keys, count, passed);
    }
    return passers > 0 && probe(wanted, passed, passers, into);
  }

  /** The entries of fingerprints {@code [from, to)}, checked as they are read, for any thread. */
  Entries entries(long from, long to) {
    return entries(from, to, Blocks.BUFFERED);
  }

  Entries entries(long from, long to, int bufferedBlocks) {
    return new Reader(from, to, bufferedBlocks);
  }

  /** Checks every block that a search for the fingerprints {@code [from, to)} may read. */
  void verify(long from, long to) {
    slots.readOnce(
        homeBlock(from),
        homeBlock(to - 1) + 1,
        () -> {
          Entries entries = entries(from, to);
          for (long[] chunk = new long[Entries.CHUNK]; entries.next(chunk) > 0; ) {
            // Reading is what checks them.
          }
        });
    verifySieve(from, to);
  }

  /**
   * Makes the page cache prefer the sieve to what scans and writes pass through it. Linux protects
   * pages that were read twice, but does not count reads through a mapping for probes.
   */
  void favourSieve() {
    if (!favoured) {
      favoured = true;
      verifySieve(0, RunEntry.FINGERPRINTS);
      verifySieve(0, RunEntry.FINGERPRINTS);
    }
  }

  private void verifySieve(long from, long to) {
    long first = sieveBlock(from);
    long end = Math.min(sieve.count(), sieveBlock(to - 1) + 1);
    Blocks.Cursor cursor = sieve.scan(first, end, Blocks.BUFFERED);
    for (long block = first; block < end; block++) {
      cursor.enter(block);
    }
  }

  @Override
  public void close() {
    file.close();
  }

  /** Judged by a sample of many keys. The sieve would then add more reads than it spares. */
  private boolean hasMost(Wanted wanted, int[] keys, int count) {
    if (count < SAMPLED_KEYS * 10) {
      return false;
    }
    int[] sample = new int[SAMPLED_KEYS];
    Arrays.setAll(sample, i -> keys[count / SAMPLED_KEYS * i]);
    return sift(wanted, sample, SAMPLED_KEYS, new int[SAMPLED_KEYS]) > SAMPLED_KEYS * 2 / 3;
  }

  private int sift(Wanted wanted, int[] keys, int count, int[] passed) {
    IntToLongFunction home = i -> sieveBlock(wanted.fingerprint(keys[i]));
    boolean cold = sieve.areCold(count, home);
    Blocks.Cursor cursor = sieve.probe(cold, 1);
    int[] passers = {0};
    readingAhead(
        cursor,
        cold,
        count,
        home,
        i -> {
          cursor.enter(home.applyAsLong(i));
          passed[passers[0]] = keys[i];
          passers[0] += RunSieve.passes(cursor, wanted.fingerprint(keys[i])) ? 1 : 0;
        });
    return passers[0];
  }

  private boolean probe(Wanted wanted, int[] keys, int count, Nominations into) {
    IntToLongFunction home = i -> homeBlock(wanted.fingerprint(keys[i]));
    boolean cold = slots.areCold(count, home);
    Probe probe = new Probe(cold);
    readingAhead(
        probe.cursor,
        cold,
        count,
        home,
        i -> probe.nominate(wanted.fingerprint(keys[i]), keys[i], into));
    return cold;
  }

  private static void readingAhead(
      Blocks.Cursor cursor, boolean cold, int count, IntToLongFunction home, IntConsumer search) {
    int ahead = cold ? FETCHED_PAGES : TOUCHED_KEYS;
    for (int i = 0, started = 0; i < count; i++) {
      if ((i & (ahead - 1)) == 0) {
        for (int end = Math.min(count, i + 2 * ahead); started < end; started++) {
          cursor.expect(home.applyAsLong(started));
        }
      }
      search.accept(i);
    }
  }

  private long sieveBlock(long fingerprint) {
    return RunEntry.home(fingerprint, shape.sieveBlocks);
  }

  private long homeBlock(long fingerprint) {
    return RunEntry.home(fingerprint, shape.homes) / format.perBlock;
  }

  /** One thread's means to search the slots. */
  final class Probe {
    private final Blocks.Cursor cursor;

    Probe(boolean cold) {
      cursor = slots.probe(cold, PROBED_BLOCKS);
    }

    /** Adds the blocks that a key's fingerprint nominates. */
    void nominate(long fingerprint, int key, Nominations into) {
      long home = RunEntry.home(fingerprint, shape.homes);
      int slot = (int) (home % format.perBlock);
      for (long block = home / format.perBlock; block < shape.blocks; block++, slot = 0) {
        cursor.enter(block);
        long ceiling = format.ceiling(block);
        for (; slot < format.perBlock; slot++) {
          long entry = format.read(cursor, ceiling, slot);
          if (entry == RunEntry.NONE || RunEntry.fingerprint(entry) > fingerprint) {
            return;
          }
          if (RunEntry.fingerprint(entry) == fingerprint) {
            into.add(RunEntry.page(entry), key);
          }
        }
      }
    }
  }

  private final class Addition {
    private final Entries entries;
    private final Blocks.@Nullable Cursor sifting;
    private final long[] chunk = new long[Entries.CHUNK];
    long total;

    Addition(int bufferedBlocks) {
      entries = entries(0, RunEntry.FINGERPRINTS, bufferedBlocks);
      sifting = sieve.count() > 0 ? sieve.scan(0, sieve.count(), bufferedBlocks) : null;
    }

    boolean advance(long wanted) {
      for (long taken = 0; taken <= wanted; ) {
        int count = entries.next(chunk);
        if (count == 0) {
          return true;
        }
        long added = 0;
        for (int i = 0; i < count; i++) {
          added += Memtable.summand(chunk[i]);
        }
        if (sifting != null) {
          checkSieve(sifting, chunk, count);
        }
        total += added;
        taken += count;
      }
      return false;
    }
  }

  private final class Reader implements Entries {
    private final long lowest;
    private final long highest;
    private final long lastHomeBlock;
    private final Blocks.Cursor cursor;
    private long block;
    private boolean ended;

    Reader(long from, long to, int bufferedBlocks) {
      lowest = RunEntry.of(from, KeyLog.FIRST_PAGE);
      highest = RunEntry.of(to - 1, RunEntry.MAX_PAGE);
      block = homeBlock(from);
      lastHomeBlock = homeBlock(to - 1);
      cursor = slots.scan(block, lastHomeBlock + PROBED_BLOCKS, bufferedBlocks);
    }

    @Override
    public int next(long[] into) {
      int count = 0;
      for (; count + format.perBlock <= CHUNK && block < shape.blocks && !ended; block++) {
        cursor.enter(block);
        long ceiling = format.ceiling(block);
        long entry = RunEntry.NONE;
        for (int slot = 0; slot < format.perBlock; slot++) {
          entry = format.read(cursor, ceiling, slot);
          into[count] = entry;
          count += (int) (~((entry - lowest) | (highest - entry)) >>> 63);
        }
        ended = block >= lastHomeBlock && (entry == RunEntry.NONE || entry > highest);
      }
      return count;
    }
  }
}
