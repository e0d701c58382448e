package winnow.rows.segment;

import java.nio.ByteBuffer;
import winnow.base.host.DiskFile;
import winnow.base.row.Checksum;

/** Appends chunks to a file, in large writes. */
final class ChunkWriter {
  private static final int BUFFER_BYTES = 256 << 10;

  private final DiskFile file;
  private final ByteBuffer pending = ByteBuffer.allocate(BUFFER_BYTES);
  private ByteBuffer scratch = SegmentFormat.buffer(0);
  private long flushed;

  ChunkWriter(DiskFile file) {
    this.file = file;
  }

  /** An empty buffer with room for a chunk of this size, valid until the next call. */
  ByteBuffer scratch(int bytes) {
    int needed = Math.addExact(bytes, BitPacking.SLACK_BYTES);
    if (scratch.capacity() < needed) {
      scratch = SegmentFormat.buffer(needed + Math.min(needed / 4, BUFFER_BYTES));
    }
    return scratch.clear();
  }

  /** Appends the buffer's bytes up to its position. */
  Chunk write(ByteBuffer content) {
    int length = content.position();
    Chunk chunk = new Chunk(flushed + pending.position(), length, Checksum.of(content.flip()));
    for (int done = 0; done < length; ) {
      if (!pending.hasRemaining()) {
        flush();
      }
      int piece = Math.min(length - done, pending.remaining());
      pending.put(content.slice(done, piece));
      done += piece;
    }
    return chunk;
  }

  void flush() {
    int length = pending.position();
    file.write(flushed, pending.flip());
    flushed += length;
    pending.clear();
  }
}
