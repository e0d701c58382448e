package winnow.cluster.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The whole entries at the start of one of Ratis's log files. Ratis itself refuses to start on a
 * damaged file, or else reads on past the hole.
 *
 * <p>A file is {@code RaftLog1}, then entries, then zeros. An entry is its length (varint), its
 * protobuf, and a CRC32C of both (4 bytes).
 *
 * @param validBytes where the whole entries end
 * @param holed whether a whole entry lies beyond that, and a torn last write does not explain the
 *     gap
 */
record SegmentScan(List<LogEntryProto> entries, int validBytes, boolean holed) {
  private record Framed(LogEntryProto entry, int end) {}

  private static final int SECTOR_BYTES = 512;
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

  static SegmentScan of(byte[] file, long firstIndex, long lastIndex) {
    List<LogEntryProto> entries = new ArrayList<>();
    int at = 0;
    if (file.length >= HEADER.length
        && Arrays.equals(file, 0, HEADER.length, HEADER, 0, HEADER.length)) {
      at = HEADER.length;
      for (long index = firstIndex; index <= lastIndex; index++) {
        Framed next = read(file, at);
        if (next == null || next.entry().getIndex() != index) {
          break;
        }
        entries.add(next.entry());
        at = next.end();
      }
    }
    int later = at;
    while (later < file.length && read(file, later) == null) {
      later++;
    }
    return new SegmentScan(
        entries, at, later < file.length && !hasUnwrittenSector(file, at, later));
  }

  /** The sectors of one write reach the disk in any order, and one that has not keeps its zeros. */
  private static boolean hasUnwrittenSector(byte[] file, int from, int to) {
    boolean zeros = true;
    for (int at = from; at < to; at++) {
      zeros &= file[at] == 0;
      if ((at + 1) % SECTOR_BYTES == 0) {
        if (zeros) {
          return true;
        }
        zeros = true;
      }
    }
    return false;
  }

  private static @Nullable Framed read(byte[] file, int at) {
    if (at >= file.length || file[at] == 0) {
      return null;
    }
    try {
      CodedInputStream in = CodedInputStream.newInstance(file, at, file.length - at);
      int length = in.readRawVarint32();
      int start = at + in.getTotalBytesRead();
      if (length <= 0 || length > file.length - Integer.BYTES - start) {
        return null;
      }
      // Parsing fails sooner than a checksum does, which matters when searching garbage.
      LogEntryProto entry = LogEntryProto.parser().parseFrom(file, start, length);
      CRC32C crc = new CRC32C();
      crc.update(file, at, start + length - at);
      boolean whole = (int) crc.getValue() == ByteBuffer.wrap(file).getInt(start + length);
      return whole ? new Framed(entry, start + length + Integer.BYTES) : null;
    } catch (IOException malformed) {
      return null;
    }
  }
}
