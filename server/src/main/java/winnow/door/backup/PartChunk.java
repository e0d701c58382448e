package winnow.door.backup;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batches;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.ReaderMemory;
import winnow.door.copy.Target;

/**
 * About a megabyte of one table's raw rows, in the order of their numbers. A backup's part is the
 * binary form of a COPY with one bytea in each row, which is a chunk in its {@link Envelope}. Nodes
 * make and read parts, and the commands only carry them.
 *
 * @param losers offsets in the chunk
 * @param packed the binary form of a COPY of the rows, compressed by Zstandard
 */
public record PartChunk(SeqMap seqs, RoaringBitmap losers, int plainBytes, byte[] packed) {
  public static final CopyOptions BINARY = CopyOptions.of(Map.of("format", List.of("binary")));

  static final Envelope<PartChunk> FORMAT = new Envelope<>("backup chunk", 2, PartChunk.class);
  static final int TARGET_BYTES = 1 << 20;
  static final int MAX_RUNS = 8192;

  /** A chunk ends with the row that fills it. */
  private static final int MAX_BYTES = 2 * Target.MAX_ROW_BYTES;

  private static final int COPY_HEADER_BYTES = 19;

  static void skipHeader(DataInputStream part) throws IOException {
    part.skipNBytes(COPY_HEADER_BYTES);
  }

  /** The length of the next chunk, or null at the part's end. */
  static @Nullable Integer nextLength(DataInputStream part) throws IOException {
    return part.readShort() < 0 ? null : checked(part.readInt());
  }

  static PartChunk read(DataInputStream part, int length) throws IOException {
    PartChunk chunk = FORMAT.open(part.readNBytes(length));
    checked(chunk.plainBytes);
    return chunk;
  }

  Batches rows(Target target, ReaderMemory paid) {
    ReaderMemory.awaitHeap(plainBytes);
    var plain = new ByteArrayInputStream(Zstd.decompress(packed, plainBytes));
    return new CopyReader(plain::read, target, BINARY, ZoneOffset.UTC, paid);
  }

  PartChunk withoutRows() {
    return new PartChunk(seqs, losers, 0, new byte[0]);
  }

  private static int checked(int bytes) {
    if (bytes < 0 || bytes > MAX_BYTES) {
      throw new WinnowException(SqlState.BAD_FILE, "this is no part of a backup");
    }
    return bytes;
  }
}
