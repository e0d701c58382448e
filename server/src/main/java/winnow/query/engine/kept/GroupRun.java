package winnow.query.engine.kept;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.AbstractReferenceCounted;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.LongStream;
import winnow.base.host.DiskFile;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Batches;
import winnow.base.row.Checksum;
import winnow.base.row.Effort;
import winnow.base.row.LittleEndian;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Bookmark;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.RowWidths;
import winnow.query.exec.vector.Vectors;

/**
 * A file of what an aggregate's groups gained between two watermarks, in the order of their
 * positions. It is closed when its last user has released it.
 *
 * <pre>
 * each block   i32 CRC-32C of the rest, then rows as {@link BatchCodec} writes them
 * contents     a sealed {@link Contents}
 * end          i32 length of the contents
 * </pre>
 */
public final class GroupRun extends AbstractReferenceCounted {
  static final int BLOCK_ROWS = 512;
  static final int BLOCK_BYTES = 48 << 10;
  private static final int BLOCKS_PER_PAGE = 24;
  private static final int INDEX_BYTES_PER_BLOCK = 2 * Long.BYTES;
  private static final Envelope<Contents> CONTENTS = new Envelope<>("group-run", 1, Contents.class);

  /**
   * A run's last part.
   *
   * @param bookmark an entry at which the watermark had reached {@code to}
   * @param firsts each block's first position
   * @param ends where in the file each block ends
   */
  record Contents(long from, long to, Bookmark bookmark, long groups, long[] firsts, long[] ends) {}

  private final String path;
  private final DiskFile file;
  private final Contents contents;
  private final MemoryPool.Claim memory;
  private volatile boolean damaged;

  private GroupRun(String path, DiskFile file, Contents contents, MemoryPool indexes) {
    this.path = path;
    this.file = file;
    this.contents = contents;
    memory = indexes.claim(0);
    if (!memory.tryResize((long) INDEX_BYTES_PER_BLOCK * contents.firsts.length)) {
      throw new WinnowException(
          SqlState.OUT_OF_MEMORY, "this node has no memory left for the index of kept groups");
    }
  }

  /** Fills an empty file with rows that are in order. */
  static GroupRun write(String path, DiskFile file, Span span, Batches rows, MemoryPool indexes) {
    LongStream.Builder firsts = LongStream.builder();
    LongStream.Builder ends = LongStream.builder();
    long size = 0;
    long groups = 0;
    for (Batch given; (given = rows.next()) != null; groups += given.rows()) {
      Batch batch = Vectors.withoutDictionaries(given);
      ByteBuf out = Unpooled.buffer(Ints.saturatedCast(batch.sizeBytes()));
      RowWidths widths = new RowWidths(batch);
      boolean narrow = Vectors.widestRow(batch) * BLOCK_ROWS <= BLOCK_BYTES;
      int[] all = Vectors.ascending(batch.rows());
      for (int from = 0, to; from < batch.rows(); from = to) {
        int most = Math.min(batch.rows(), from + BLOCK_ROWS);
        to = narrow ? most : widths.endWithin(BLOCK_BYTES, all, from, most);
        byte[] block = BatchCodec.encode(batch, from, to);
        out.writeIntLE(Checksum.of(block, 0, block.length)).writeBytes(block);
        firsts.add(Vectors.longs(batch.column(0))[from]);
        ends.add(size + out.writerIndex());
        QueryTask.footprint().keep(2 * INDEX_BYTES_PER_BLOCK);
      }
      file.write(size, out.nioBuffer());
      size += out.writerIndex();
    }
    Contents contents =
        new Contents(
            span.from,
            span.to,
            span.bookmark,
            groups,
            firsts.build().toArray(),
            ends.build().toArray());
    byte[] sealed = CONTENTS.seal(contents);
    file.write(size, Unpooled.buffer().writeBytes(sealed).writeIntLE(sealed.length).nioBuffer());
    return new GroupRun(path, file, contents, indexes);
  }

  /** The watermarks that a run lies between, as in {@link Contents}. */
  public record Span(long from, long to, Bookmark bookmark) {}

  static GroupRun open(String path, DiskFile file, MemoryPool indexes) {
    long end = file.size() - Integer.BYTES;
    int length = end < 0 ? -1 : LittleEndian.getInt(bytes(file, end, end + Integer.BYTES), 0);
    if (length < 0 || length > Math.min(end, 2 * indexes.capacityBytes())) {
      throw damaged(path);
    }
    return new GroupRun(path, file, CONTENTS.open(bytes(file, end - length, end)), indexes);
  }

  private static byte[] bytes(DiskFile file, long from, long to) {
    Effort.copying(to - from);
    byte[] bytes = new byte[Math.toIntExact(to - from)];
    file.read(from, bytes, 0, bytes.length);
    return bytes;
  }

  private static WinnowException damaged(String path) {
    return new WinnowException(SqlState.DATA_CORRUPTED, path + " is damaged");
  }

  String path() {
    return path;
  }

  public Span span() {
    return new Span(contents.from, contents.to, contents.bookmark);
  }

  public long groups() {
    return contents.groups;
  }

  public long sizeBytes() {
    return startOf(contents.ends.length);
  }

  /** Whether a read has failed. */
  public boolean isDamaged() {
    return damaged;
  }

  private long startOf(int block) {
    return block == 0 ? 0 : contents.ends[block - 1];
  }

  private int blocksBelow(long position) {
    return GroupPositions.countBelow(contents.firsts, contents.firsts.length, position);
  }

  /** Adds the rows at positions {@code [from, to)}. */
  void read(long from, long to, List<Batch> into) {
    int first = Math.max(0, blocksBelow(from) - 1);
    int end = blocksBelow(to);
    for (int block = first; block < end; block++) {
      byte[] bytes = checked(block);
      if (block > first && block < end - 1) {
        into.add(BatchCodec.decode(bytes, Integer.BYTES));
        continue;
      }
      int rows = BatchCodec.rows(bytes, Integer.BYTES);
      long[] positions =
          Vectors.longs(BatchCodec.decode(bytes, Integer.BYTES, new int[] {0}, 0, rows).column(0));
      int low = GroupPositions.countBelow(positions, rows, from);
      int high = GroupPositions.countBelow(positions, rows, to);
      if (low < high) {
        into.add(BatchCodec.decode(bytes, Integer.BYTES, low, high));
      }
    }
  }

  private byte[] checked(int block) {
    try {
      byte[] bytes = bytes(file, startOf(block), startOf(block + 1));
      if (LittleEndian.getInt(bytes, 0)
          == Checksum.of(bytes, Integer.BYTES, bytes.length - Integer.BYTES)) {
        return bytes;
      }
    } catch (UncheckedIOException unreadable) {
      damaged = true;
      throw unreadable;
    }
    damaged = true;
    throw damaged(path);
  }

  /**
   * Divides ranges of some runs into pages of about a megabyte, and gives the position at which
   * each ends.
   */
  public static long[] pageEnds(List<GroupRun> runs, long[] ranges) {
    LongStream.Builder ends = LongStream.builder();
    int[] next = new int[runs.size()];
    long bytes = 0;
    for (int range = 0; range < ranges.length; range += 2) {
      long position = ranges[range];
      for (int i = 0; i < next.length; i++) {
        next[i] = runs.get(i).blocksBelow(position);
      }
      for (long blockBytes = 0; position < ranges[range + 1]; ) {
        if (bytes >= BLOCKS_PER_PAGE * BLOCK_BYTES) {
          ends.add(position);
          bytes = 0;
        }
        bytes += Math.max(BLOCK_BYTES, blockBytes);
        int least = 0;
        for (int i = 1; i < next.length; i++) {
          least = runs.get(i).firstOf(next[i]) < runs.get(least).firstOf(next[least]) ? i : least;
        }
        GroupRun run = runs.get(least);
        int block = next[least]++;
        position = run.firstOf(block);
        blockBytes =
            position == GroupPositions.END ? 0 : run.startOf(block + 1) - run.startOf(block);
      }
    }
    return ends.add(GroupPositions.END).build().toArray();
  }

  private long firstOf(int block) {
    return block < contents.firsts.length ? contents.firsts[block] : GroupPositions.END;
  }

  @Override
  public GroupRun touch(Object hint) {
    return this;
  }

  @Override
  protected void deallocate() {
    memory.close();
    file.close();
  }
}
