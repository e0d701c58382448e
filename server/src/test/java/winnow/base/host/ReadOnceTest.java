package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadOnceTest {
  private static final int HALF = 4 << 20;

  @TempDir Path folder;

  @Test
  void thePageCacheKeepsWhatItHadAndNothingMore() {
    byte[] bytes = new byte[2 * HALF];
    try (DiskFile file = new LocalDisk(folder).create("a", DiskClaim.UNLIMITED)) {
      file.write(0, bytes, 0, bytes.length);
      file.sync();
      Advice.evict(folder.resolve("a"), HALF, bytes.length);
      MemorySegment pages = file.map();
      assumeFalse(pages.asSlice(HALF).isLoaded(), "this file system lives in memory");

      file.readOnce(
          0,
          bytes.length,
          () -> {
            file.read(0, bytes, 0, bytes.length);
            assertThat(pages.isLoaded()).isTrue();
          });

      assertThat(pages.asSlice(0, HALF).isLoaded()).isTrue();
      for (long at = HALF; at < bytes.length; at += Advice.PAGE_BYTES) {
        assertThat(pages.asSlice(at, 1).isLoaded()).isFalse();
      }
    }
  }
}
