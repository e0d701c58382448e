package winnow.rows.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** A page past a mapped file's end faults just as one does that the disk cannot read. */
class ShrinkingFileTest {
  /** Compiled code reports the fault later than the interpreter does, so the reader is warmed. */
  @ParameterizedTest
  @ValueSource(ints = {8, 40, 1000, 20_000})
  void aMappedPageThatCannotBeReadIsDamageAndNoOtherError(int bytes, @TempDir Path folder) {
    byte[] content = new byte[bytes];
    Arrays.fill(content, (byte) 7);
    try (DiskFile file = new LocalDisk(folder).create("segment")) {
      ChunkWriter out = new ChunkWriter(file);
      Chunk chunk = out.write(ByteBuffer.allocate(bytes).put(content));
      out.flush();
      ChunkReader in = new ChunkReader(file, true);
      for (int round = 0; round < 20; round++) {
        file.write(0, content, 0, bytes);
        assertThat(firstBytes(in, chunk, 30_000)).isEqualTo(7 * 30_000);
        file.truncate(0);

        assertThat(catchThrowable(() -> firstBytes(in, chunk, 1)))
            .isInstanceOfSatisfying(
                WinnowException.class,
                damage -> assertThat(damage.state()).isEqualTo(SqlState.DATA_CORRUPTED));
      }
    }
  }

  private static int firstBytes(ChunkReader in, Chunk chunk, int times) {
    int sum = 0;
    for (int i = 0; i < times; i++) {
      sum += in.borrow(chunk)[0];
    }
    return sum;
  }
}
