package winnow.query.engine.kept;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.stream.IntStream;
import winnow.base.host.DiskFile;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Batches;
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

  /**
   * Fills an empty file.
   *
   * @param durable whether it will be synced. Other files are mostly gone before they reach a disk.
   * @param admit comes before each write, and may refuse it
   */
  static RunFile write(
      String path,
      DiskFile file,
      GroupRun.Span span,
      Batches blocks,
      boolean durable,
      Runnable admit) {
    RunIndex.Builder builder = new RunIndex.Builder();
    ByteBuf out = Unpooled.buffer();
    long size = 0;
    for (Batch block; (block = blocks.next()) != null; ) {
      builder.add(block, append(block, out));
      if (out.writerIndex() >= WRITE_BYTES) {
        admit.run();
        size += flush(out, file, size, durable);
      }
    }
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
    admit.run();
    flush(out.writeBytes(sealed).writeIntLE(sealed.length), file, size, durable);
    return new RunFile(path, file, span, index);
  }

  /** A huge row stays plain, so that its size in the index tells a reader what it will take. */
  private static int append(Batch block, ByteBuf out) {
    byte[] bytes = block.rows() > 1 ? BatchCodec.encodeTightly(block) : BatchCodec.encode(block);
    out.writeIntLE(Checksum.of(bytes, 0, bytes.length)).writeBytes(bytes);
    return Integer.BYTES + bytes.length;
  }

  private static int flush(ByteBuf out, DiskFile file, long at, boolean durable) {
    int length = out.writerIndex();
    if (durable) {
      file.write(at, out.nioBuffer());
    } else {
      file.writeLazily(at, out.nioBuffer());
    }
    out.clear();
    return length;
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
    if (to - from > Integer.BYTES) {
      byte[] bytes = bytes(file, from, to);
      if (LittleEndian.getInt(bytes, 0)
          == Checksum.of(bytes, Integer.BYTES, bytes.length - Integer.BYTES)) {
        return new RunBlock.Encoded(bytes, Integer.BYTES);
      }
    }
    throw damaged(path);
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
