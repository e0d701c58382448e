package winnow.rows.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** A page past a mapped file's end faults just as one does that the disk cannot read. */
class ShrinkingFileTest {
  /** Compiled code reports the fault later than the interpreter does, so the reader is warmed. */
  @ParameterizedTest
  @CsvSource({"8,false", "40,false", "1000,false", "20000,false", "20000,true"})
  void aMappedPageThatCannotBeReadIsDamageAndNoOtherError(
      int bytes, boolean sliced, @TempDir Path folder) {
    byte[] content = new byte[bytes];
    Arrays.fill(content, (byte) 7);
    try (DiskFile file = new LocalDisk(folder).create("segment", DiskClaim.UNLIMITED)) {
      ChunkWriter out = new ChunkWriter(file);
      Chunk chunk = out.write(ByteBuffer.allocate(bytes).put(content));
      out.flush();
      ChunkReader in = new ChunkReader(file, true);
      byte[] stored = in.unchecked(0, (int) in.size());
      for (int round = 0; round < 20; round++) {
        file.write(0, stored, 0, stored.length);
        assertThat(firstBytes(in, chunk, sliced, 30_000)).isEqualTo(7 * 30_000);
        file.truncate(0);

        assertThat(catchThrowable(() -> firstBytes(in, chunk, sliced, 1)))
            .isInstanceOfSatisfying(
                WinnowException.class,
                damage -> assertThat(damage.state()).isEqualTo(SqlState.DATA_CORRUPTED));
      }
    }
  }

  private static int firstBytes(ChunkReader in, Chunk chunk, boolean sliced, int times) {
    int sum = 0;
    for (int i = 0; i < times; i++) {
      Slices read = sliced ? in.borrow(chunk, 1) : new Slices(in.borrow(chunk));
      read.need(0, 1);
      sum += read.bytes[0];
    }
    return sum;
  }
}
