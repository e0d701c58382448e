package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedFileTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] bytes = new byte[2_000_003];
  private Disk disk;
  @TempDir Path folder;

  @BeforeEach
  void write() {
    random.nextBytes(bytes);
    disk = new LocalDisk(folder);
    disk.replace("a", bytes);
  }

  @Test
  void anyRangeIsReadAndNonePastTheEnd() {
    try (DiskFile file = disk.openUncached("a")) {
      for (int i = 0; i < 50; i++) {
        int from = random.nextInt(bytes.length);
        byte[] part = new byte[random.nextInt(bytes.length - from + 1) >> random.nextInt(12)];
        file.read(from, part, 0, part.length);
        assertThat(part).isEqualTo(Arrays.copyOfRange(bytes, from, from + part.length));
      }
      assertThatThrownBy(() -> file.read(bytes.length - 1, new byte[2], 0, 2))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(file.readAll()).isEqualTo(bytes);
    }
  }

  @Test
  void noPagePassesThroughTheCache() {
    Advice.evict(folder.resolve("a"), 0, bytes.length);
    try (DiskFile cached = disk.open("a");
        DiskFile file = disk.openUncached("a")) {
      MemorySegment firstPage = cached.map().asSlice(0, 1);
      assumeFalse(firstPage.isLoaded(), "this file system lives in memory");

      assertThat(file.readAll()).isEqualTo(bytes);

      assertThat(firstPage.isLoaded()).isFalse();
    }
  }
}
