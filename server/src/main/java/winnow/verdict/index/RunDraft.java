package winnow.verdict.index;

import com.google.common.math.LongMath;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;

/**
 * A {@link Run} that is being written, a step at a time, and is not synced. If its fingerprints are
 * too crowded for narrow slots, it starts again with wide ones.
 */
final class RunDraft implements AutoCloseable {
  private static final double LOAD = 0.9;

  /** Reading so many entries back takes about as long as merging one. */
  private static final int READ_PER_WRITTEN = 4;

  /**
   * What a run is made of.
   *
   * @param entries gives them all, from the first, each time
   * @param sum what the run's {@link Run#sum} must be
   */
  record Content(Supplier<Entries> entries, long count, LongSupplier sum, SlotFormat.Pages pages) {}

  private final String name;
  private final int id;
  private final long salt;
  private final Content content;
  private final int bufferedBlocks;
  private final long homes;
  private final long sieveBlocks;
  private final DiskFile file;
  private final Blocks.Output output;
  private Attempt attempt;
  private @Nullable Run written;
  private boolean finished;

  /**
   * @param young whether it is likely to be merged away before it is synced. It then has no sieve,
   *     and is not sent to the disk early.
   */
  RunDraft(
      Disk disk,
      DiskClaim claim,
      String name,
      int id,
      long salt,
      Content content,
      boolean young,
      int bufferedBlocks) {
    this.name = name;
    this.id = id;
    this.salt = salt;
    this.content = content;
    this.bufferedBlocks = bufferedBlocks;
    homes = (long) (content.count / LOAD) + 1;
    sieveBlocks = young ? 0 : RunSieve.blocksFor(content.count);
    file = disk.create(name, claim);
    output = young ? file::writeLazily : file::write;
    attempt = new Attempt(SlotFormat.narrowest(homes, content.pages));
  }

  /**
   * Writes more than this many entries, or once all are in, reads several times as many back.
   * Returns whether {@link #finish} has nothing left to write or read.
   */
  boolean advance(long wanted) {
    if (written == null && write(wanted)) {
      written = seal();
    }
    return written != null
        && written.addUp(LongMath.saturatedMultiply(wanted, READ_PER_WRITTEN), bufferedBlocks);
  }

  private boolean write(long wanted) {
    for (long taken = 0; taken <= wanted; ) {
      int count = attempt.entries.next(attempt.chunk);
      if (count == 0) {
        return true;
      }
      if (attempt.add(count)) {
        taken += count;
      } else if (attempt.format.perBlock == SlotFormat.WIDE_SLOTS) {
        throw new IllegalStateException("run " + name + " was given an entry that is none");
      } else {
        file.truncate(0);
        attempt = new Attempt(SlotFormat.WIDE_SLOTS);
        taken = 0;
      }
    }
    return false;
  }

  /** Writes what is left, and reads it all back. The run takes over the file. */
  Run finish() {
    advance(Long.MAX_VALUE);
    Run run = Objects.requireNonNull(written);
    if (run.sum() != content.sum.getAsLong()) {
      throw Damage.inMemory("draft of a run");
    }
    finished = true;
    return run;
  }

  private Run seal() {
    int perBlock = attempt.format.perBlock;
    long blocks = Math.ceilDiv(Math.max(homes, attempt.free), perBlock);
    attempt.sieve.finish(sieveBlocks);
    attempt.slots.finish(blocks);
    Run.Shape shape =
        new Run.Shape(id, salt, content.count, homes, blocks, sieveBlocks, perBlock, content.pages);
    return new Run(name, shape, file, false);
  }

  /** An unfinished file stays until its index is next opened. */
  @Override
  public void close() {
    if (!finished) {
      file.close();
    }
  }

  /** The writing of the file with slots of one width. */
  private final class Attempt {
    final SlotFormat format;
    final Entries entries = content.entries.get();
    final long[] chunk = new long[Entries.CHUNK];
    final Blocks.Writer sieve = new Blocks.Writer(output, salt, 0, sieveBlocks, bufferedBlocks);
    final Blocks.Writer slots;
    long free;

    Attempt(int perBlock) {
      format = new SlotFormat(perBlock, homes, content.pages);
      slots =
          new Blocks.Writer(
              output, salt, sieveBlocks, Math.ceilDiv(homes, perBlock), bufferedBlocks);
    }

    /** Writes the first entries of the chunk. Returns whether they all fit their slots. */
    boolean add(int count) {
      if (sieveBlocks > 0) {
        RunSieve.add(sieve, sieveBlocks, chunk, count);
      }
      long next = free;
      long blockStart = 0;
      long blockEnd = 0;
      long ceiling = 0;
      int at = 0;
      boolean fit = true;
      for (int i = 0; i < count; i++) {
        long ahead = RunEntry.home(RunEntry.fingerprint(chunk[i]), homes) - next;
        long slot = next + (ahead & ~(ahead >> 63));
        if (slot >= blockEnd) {
          long block = slot / format.perBlock;
          blockStart = block * format.perBlock;
          blockEnd = blockStart + format.perBlock;
          ceiling = format.ceiling(block);
          at = slots.reach(block * Blocks.WORDS);
        }
        fit &= format.write(slots.words, at, ceiling, (int) (slot - blockStart), chunk[i]);
        next = slot + 1;
      }
      free = next;
      return fit;
    }
  }
}
