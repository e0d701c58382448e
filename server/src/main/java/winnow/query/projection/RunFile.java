package winnow.query.projection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.stream.IntStream;
import winnow.base.host.DiskFile;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Checksum;
import winnow.base.row.Effort;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Bookmark;
import winnow.query.exec.vector.Vectors;

/**
 * A run on disk. Only the release that wrote it opens it, since that is part of its name.
 *
 * <pre>
 * each block   i32 CRC-32C of the rest, then stored rows as {@link BatchCodec} writes them
 * days         such a block, with a row for each day that has groups
 * contents     a sealed {@link Contents}
 * end          i32 length of the contents
 * </pre>
 */
record RunFile(String path, DiskFile file, GroupRun.Span span, RunIndex index) {
  private static final int WRITE_BYTES = 256 << 10;
  private static final Envelope<Contents> CONTENTS = new Envelope<>("group-run", 1, Contents.class);

  /** The fields of a {@link GroupRun.Span} and of a {@link RunIndex}. */
  record Contents(long from, long to, Bookmark bookmark, long groups, long[] firsts, long[] ends) {}

  /** Fills an empty file with blocks, in order. For one thread at a time. */
  static final class Writer {
    private final DiskFile file;
    private final boolean durable;
    private final RunIndex.Builder builder = new RunIndex.Builder();
    private final ByteBuf out = Unpooled.buffer();
    private long size;

    /**
     * @param durable whether it will be synced. Other files are mostly gone before they reach a
     *     disk.
     */
    Writer(DiskFile file, boolean durable) {
      this.file = file;
      this.durable = durable;
    }

    void add(Batch block) {
      builder.add((LongColumn) block.column(0), append(block, out));
      flushOver(WRITE_BYTES);
    }

    /** Takes what {@link #sealed} gave as it is, if it is whole. */
    void addSealed(byte[] block) {
      builder.add((LongColumn) opened(block, "a copy of groups").column(0), block.length);
      out.writeBytes(block);
      flushOver(WRITE_BYTES);
    }

    RunFile finish(String path, GroupRun.Span span) {
      RunIndex index = builder.build();
      append(Batch.of(LongColumn.of(IntStream.of(index.days()).asLongStream().toArray())), out);
      byte[] sealed =
          CONTENTS.seal(
              new Contents(
                  span.from(),
                  span.to(),
                  span.bookmark(),
                  index.groups(),
                  index.firsts(),
                  index.ends()));
      out.writeBytes(sealed).writeIntLE(sealed.length);
      flushOver(0);
      return new RunFile(path, file, span, index);
    }

    private void flushOver(int bytes) {
      int length = out.writerIndex();
      if (length > bytes) {
        if (durable) {
          file.write(size, out.nioBuffer());
        } else {
          file.writeLazily(size, out.nioBuffer());
        }
        size += length;
        out.clear();
      }
    }
  }

  /** Rows of a block as a file has them. A whole one from a file is not packed again. */
  static byte[] sealed(RunBlock block, int from, int to) {
    if (block instanceof RunBlock.Encoded whole && to - from == block.size()) {
      return whole.bytes();
    }
    ByteBuf out = Unpooled.buffer();
    append(block.rows(from, to), out);
    return ByteBufUtil.getBytes(out);
  }

  /** A huge row stays plain, so that its size in the index tells a reader what it will take. */
  private static int append(Batch block, ByteBuf out) {
    byte[] bytes = block.rows() > 1 ? BatchCodec.encodeTightly(block) : BatchCodec.encode(block);
    out.writeIntLE(Checksum.of(bytes, 0, bytes.length)).writeBytes(bytes);
    return Integer.BYTES + bytes.length;
  }

  static RunFile open(String path, DiskFile file, long mostIndexBytes) {
    long end = file.size() - Integer.BYTES;
    int length = end < 0 ? -1 : LittleEndian.getInt(bytes(file, end, end + Integer.BYTES), 0);
    if (length < 0 || length > Math.min(end, 2 * mostIndexBytes)) {
      throw damaged(path);
    }
    Contents contents = CONTENTS.open(bytes(file, end - length, end));
    long daysAt = contents.ends.length == 0 ? 0 : contents.ends[contents.ends.length - 1];
    int[] days =
        Arrays.stream(Vectors.longs(checked(path, file, daysAt, end - length).column(0)))
            .mapToInt(Math::toIntExact)
            .toArray();
    return new RunFile(
        path,
        file,
        new GroupRun.Span(contents.from, contents.to, contents.bookmark),
        new RunIndex(contents.groups, contents.firsts, contents.ends, days));
  }

  RunBlock block(int block) {
    return checked(path, file, index.startOf(block), index.startOf(block + 1));
  }

  private static RunBlock checked(String path, DiskFile file, long from, long to) {
    return opened(bytes(file, from, Math.max(from, to)), path);
  }

  /** The block that some sealed bytes hold. An error names their source. */
  static RunBlock opened(byte[] bytes, String source) {
    if (bytes.length <= Integer.BYTES
        || LittleEndian.getInt(bytes, 0)
            != Checksum.of(bytes, Integer.BYTES, bytes.length - Integer.BYTES)) {
      throw damaged(source);
    }
    return new RunBlock.Encoded(bytes, Integer.BYTES);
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
}
