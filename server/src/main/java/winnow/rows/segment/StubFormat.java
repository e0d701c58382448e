package winnow.rows.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskFile;
import winnow.base.row.Checksum;

/**
 * The layout of a stub, version 1: some stretches of a segment's file, byte for byte. Its footer is
 * among them, so the stub has the segment's checksum, which still covers all that is kept. Numbers
 * are little-endian.
 *
 * <pre>
 * file    = bytes* (start:long end:long)* trailer      the stretches ascend, and the last ends the segment
 * trailer = stretches:int crc32c:int version:int "WINNOWST"
 * </pre>
 */
final class StubFormat {
  private static final int VERSION = 1;
  private static final long MAGIC = 0x5453574F4E4E4957L;
  private static final int TRAILER_BYTES = 20;
  private static final int STRETCH_BYTES = 16;
  private static final int COPY_BYTES = 256 << 10;

  /** The start and end of each stretch, as positions in the segment. */
  private final long[] bounds;

  private StubFormat(long[] bounds) {
    this.bounds = bounds;
  }

  /** Returns the stub's size. It may overwrite the segment's own file, which it then begins. */
  static long write(ChunkReader segment, long[] bounds, DiskFile stub) {
    long written = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      for (long at = bounds[i]; at < bounds[i + 1]; at += COPY_BYTES) {
        byte[] bytes = segment.unchecked(at, (int) Math.min(COPY_BYTES, bounds[i + 1] - at));
        stub.write(written, bytes, 0, bytes.length);
        written += bytes.length;
      }
    }
    int listBytes = bounds.length * Long.BYTES;
    byte[] end = new byte[listBytes + TRAILER_BYTES];
    ByteBuffer out = BitPacking.view(end);
    Arrays.stream(bounds).forEach(out::putLong);
    out.putInt(bounds.length / 2).putInt(Checksum.of(end, 0, listBytes));
    out.putInt(VERSION).putLong(MAGIC);
    stub.write(written, end, 0, end.length);
    return written + end.length;
  }

  /** Null if the file is no stub. */
  static @Nullable StubFormat read(ChunkReader file) {
    long end = file.size() - TRAILER_BYTES;
    ByteBuffer trailer = BitPacking.view(file.unchecked(end, TRAILER_BYTES));
    int stretches = trailer.getInt();
    int crc = trailer.getInt();
    int version = trailer.getInt();
    if (trailer.getLong() != MAGIC) {
      return null;
    }
    if (version != VERSION || stretches < 1 || stretches > Short.MAX_VALUE) {
      throw SegmentFormat.damaged("it does not end as a stub of version " + VERSION + " does");
    }
    int listBytes = stretches * STRETCH_BYTES;
    byte[] list = file.unchecked(end - listBytes, listBytes);
    if (Checksum.of(list, 0, listBytes) != crc) {
      throw SegmentFormat.damaged("its stub's stretches fail their checksum");
    }
    long[] bounds = new long[2 * stretches];
    BitPacking.view(list).asLongBuffer().get(bounds);
    return new StubFormat(bounds);
  }

  long segmentBytes() {
    return bounds[bounds.length - 1];
  }

  /** Where the stub has these bytes of the segment, or -1. */
  long find(long position, int length) {
    long before = 0;
    for (int i = 0; i < bounds.length; i += 2) {
      if (bounds[i] <= position && position + length <= bounds[i + 1]) {
        return before + position - bounds[i];
      }
      before += bounds[i + 1] - bounds[i];
    }
    return -1;
  }
}
