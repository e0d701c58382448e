package winnow.query.projection;

import com.google.common.primitives.Ints;
import io.netty.util.AbstractReferenceCounted;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.query.exec.vector.RowWidths;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;

/**
 * What an aggregate's groups gained between two watermarks, in the order of their positions. Its
 * blocks are in memory or in a {@link RunFile}. It is closed when its last user has released it.
 */
public final class GroupRun extends AbstractReferenceCounted {
  static final int BLOCK_ROWS = 512;
  static final int BLOCK_BYTES = 48 << 10;
  static final int BLOCKS_PER_PAGE = 24;

  /**
   * The watermarks that a run lies between.
   *
   * @param bookmark an entry at which the watermark had reached {@code to}
   */
  public record Span(long from, long to, Bookmark bookmark) {}

  /** Takes rows {@code [from, to)} of a block. */
  interface Visitor {
    void visit(RunBlock block, long[] positions, int from, int to);
  }

  private final Span span;
  private final RunIndex index;
  private final List<Batch> held;
  private final @Nullable RunFile file;
  private final boolean durable;
  private final MemoryPool.Claim memory;
  private final Object identity = new Object();
  private final LongAdder burden = new LongAdder();
  private volatile boolean damaged;
  private volatile Runnable afterClosing = () -> {};

  /** A run in memory. */
  GroupRun(Span span, RunIndex index, List<Batch> blocks, MemoryPool.Claim memory) {
    this.span = span;
    this.index = index;
    this.memory = memory;
    held = blocks;
    file = null;
    durable = false;
  }

  GroupRun(RunFile file, boolean durable, MemoryPool.Claim memory) {
    this.file = file;
    this.durable = durable;
    this.memory = memory;
    span = file.span();
    index = file.index();
    held = List.of();
  }

  /** Rows that are in order, cut into blocks. */
  static Batches blocksOf(Batches rows) {
    return Streams.flatMap(rows, batch -> cut(Vectors.withoutDictionaries(batch)));
  }

  private static Batches cut(Batch batch) {
    boolean narrow = Vectors.widestRow(batch) * BLOCK_ROWS <= BLOCK_BYTES;
    RowWidths widths = new RowWidths(batch);
    int[] all = narrow ? new int[0] : Vectors.ascending(batch.rows());
    int[] next = {0};
    return () -> {
      int from = next[0];
      if (from == batch.rows()) {
        return null;
      }
      int most = Math.min(batch.rows(), from + BLOCK_ROWS);
      next[0] = narrow ? most : widths.endWithin(BLOCK_BYTES, all, from, most);
      return RowCopies.range(batch, from, next[0]);
    };
  }

  public Span span() {
    return span;
  }

  public long groups() {
    return index.groups();
  }

  /** In memory or on disk. */
  public long sizeBytes() {
    return index.startOf(index.ends().length);
  }

  /** Whether it outlives the process. */
  public boolean isDurable() {
    return durable;
  }

  /** Whether a read has failed. */
  public boolean isDamaged() {
    return damaged;
  }

  /** Null if it is in memory. */
  @Nullable RunFile file() {
    return file;
  }

  /** Says what becomes of its file once the last user has released it. */
  void afterClosing(Runnable action) {
    afterClosing = action;
  }

  long heldBytes() {
    return memory.heldBytes();
  }

  /** Stands for it in a key, and keeps none of it in memory. */
  Object identity() {
    return identity;
  }

  static List<Object> identities(List<GroupRun> runs) {
    return runs.stream().map(GroupRun::identity).toList();
  }

  /** Whether both are in memory, both durable, or neither. */
  boolean isStoredLike(GroupRun other) {
    return durable == other.durable && (file == null) == (other.file == null);
  }

  /** Its share of the work, in rows, that readers have had in merging it with other runs. */
  LongAdder burden() {
    return burden;
  }

  /** Whether thousands of its rows take little memory, if they are of its mean size. */
  boolean isNarrow() {
    return sizeBytes() <= BLOCK_BYTES + groups() * (BLOCK_BYTES / BLOCK_ROWS);
  }

  int[] days() {
    return index.days();
  }

  /** Adds the rows within ascending ranges of positions. */
  void read(long[] ranges, List<Batch> into) {
    Picker picker = new Picker(into);
    visit(ranges, picker);
    picker.flush();
  }

  /** Reads ranges that follow each other, and unpacks each block once. For one thread at a time. */
  final class Cursor {
    private int nextBlock;

    /** The block before that, if some of its rows lie beyond the last range. */
    private @Nullable Batch open;

    /** Adds the rows at positions {@code [from, to)}. */
    void read(long from, long to, List<Batch> into) {
      int first = index.blocksBelow(from) - 1;
      if (first >= nextBlock) {
        nextBlock = first;
        open = null;
      }
      int end = hasDayOf(from, to) ? index.blocksBelow(to) : 0;
      while (open != null || nextBlock < end) {
        Batch rows = open != null ? open : unpack(nextBlock++);
        long[] positions = Vectors.longs(rows.column(0));
        int low = GroupPositions.countBelow(positions, rows.rows(), from);
        int high = GroupPositions.countBelow(positions, rows.rows(), to);
        if (low < high) {
          into.add(RowCopies.range(rows, low, high));
        }
        if (high < rows.rows()) {
          open = rows;
          return;
        }
        open = null;
      }
    }

    private Batch unpack(int at) {
      Effort.tick();
      RunBlock block = block(at);
      return block.rows(0, block.size());
    }

    long heapBytes() {
      return open == null || file == null ? 0 : open.sizeBytes();
    }
  }

  /** Takes a block's single rows together, since each piece has a cost of its own. */
  private static final class Picker implements Visitor {
    private final List<Batch> into;
    private int[] picked = {};
    private int count;
    private @Nullable RunBlock open;

    Picker(List<Batch> into) {
      this.into = into;
    }

    @Override
    public void visit(RunBlock block, long[] positions, int from, int to) {
      if (block != open || to - from > 1) {
        flush();
        open = block;
      }
      if (to - from > 1) {
        into.add(block.rows(from, to));
      } else {
        picked = Ints.ensureCapacity(picked, count + 1, count);
        picked[count++] = from;
      }
    }

    void flush() {
      if (open != null && count > 0) {
        open.pick(picked, count, into);
      }
      count = 0;
    }
  }

  /** Shows the rows within ascending ranges of positions, in order. No block is read twice. */
  void visit(long[] ranges, Visitor visitor) {
    int opened = -1;
    RunBlock block = null;
    long[] positions = {};
    for (int range = 0; range < ranges.length; range += 2) {
      long from = ranges[range];
      long to = ranges[range + 1];
      int end = hasDayOf(from, to) ? index.blocksBelow(to) : 0;
      for (int at = Math.max(0, index.blocksBelow(from) - 1); at < end; at++) {
        if (block == null || at != opened) {
          Effort.tick();
          opened = at;
          block = block(at);
          positions = block.positions();
        }
        int low = GroupPositions.countBelow(positions, block.size(), from);
        int high = GroupPositions.countBelow(positions, block.size(), to);
        if (low < high) {
          visitor.visit(block, positions, low, high);
        }
      }
    }
  }

  /** The rows at positions {@code [from, to)}, in the form that a file has. */
  List<byte[]> sealedBlocks(long from, long to) {
    List<byte[]> blocks = new ArrayList<>();
    visit(
        new long[] {from, to},
        (block, _, low, high) -> blocks.add(RunFile.sealed(block, low, high)));
    return blocks;
  }

  /** The position at which about so many stored bytes end, that start at another. */
  long endAfter(long from, long bytes) {
    int first = index.blocksBelow(from + 1);
    long[] ends = index.ends();
    int within = GroupPositions.countBelow(ends, ends.length, index.startOf(first) + bytes);
    return index.firstOf(Math.max(first, within));
  }

  /** Whether it has groups on any day that positions {@code [from, to)} lie in. */
  boolean hasDayOf(long from, long to) {
    int found = Arrays.binarySearch(index.days(), GroupPositions.dayOf(from));
    int next = found >= 0 ? found : ~found;
    return next < index.days().length && index.days()[next] <= GroupPositions.dayOf(to - 1);
  }

  /** How many blocks a read of positions {@code [from, to)} opens. */
  static long blocksWithin(List<GroupRun> runs, long from, long to) {
    long blocks = 0;
    for (GroupRun run : runs) {
      blocks += run.blocksWithin(from, to);
    }
    return blocks;
  }

  private int blocksWithin(long from, long to) {
    return hasDayOf(from, to)
        ? index.blocksBelow(to) - Math.max(0, index.blocksBelow(from) - 1)
        : 0;
  }

  private RunBlock block(int block) {
    try {
      return file == null ? new RunBlock.Decoded(held.get(block)) : file.block(block);
    } catch (UncheckedIOException unreadable) {
      damaged = true;
      throw unreadable;
    } catch (WinnowException failure) {
      if (failure.state().equals(SqlState.DATA_CORRUPTED)) {
        damaged = true;
      }
      throw failure;
    }
  }

  /**
   * Divides ranges of some runs into pages of about a megabyte, and gives the position at which
   * each ends.
   */
  public static long[] pageEnds(List<GroupRun> runs, long[] ranges) {
    LongStream.Builder ends = LongStream.builder();
    RunIndex[] indexes = runs.stream().map(run -> run.index).toArray(RunIndex[]::new);
    int[] next = new int[indexes.length];
    long bytes = 0;
    for (int range = 0; range < ranges.length; range += 2) {
      long position = ranges[range];
      // A range that starts in the blocks where the last one ended adds nothing.
      long blockBytes = 0;
      for (int i = 0; i < next.length; i++) {
        int below = indexes[i].blocksBelow(position);
        blockBytes = below == next[i] ? blockBytes : BLOCK_BYTES;
        next[i] = below;
      }
      while (true) {
        if (bytes >= BLOCKS_PER_PAGE * BLOCK_BYTES) {
          ends.add(position);
          bytes = 0;
        }
        bytes += blockBytes;
        int least = 0;
        for (int i = 1; i < next.length; i++) {
          least = indexes[i].firstOf(next[i]) < indexes[least].firstOf(next[least]) ? i : least;
        }
        RunIndex index = indexes[least];
        position = index.firstOf(next[least]);
        if (position >= ranges[range + 1]) {
          break;
        }
        int block = next[least]++;
        long stored = index.startOf(block + 1) - index.startOf(block);
        // What is in a file may be packed.
        blockBytes = runs.get(least).file == null ? stored : Math.max(BLOCK_BYTES, stored);
      }
    }
    return ends.add(GroupPositions.END).build().toArray();
  }

  @Override
  public GroupRun touch(Object hint) {
    return this;
  }

  @Override
  protected void deallocate() {
    memory.close();
    if (file != null) {
      file.file().close();
      afterClosing.run();
    }
  }
}
