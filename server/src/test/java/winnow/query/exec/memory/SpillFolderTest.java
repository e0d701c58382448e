package winnow.query.exec.memory;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.LocalDisk;

class SpillFolderTest {
  @Test
  void aDiskThatWasFoundFullTakesNoSmallSpills(@TempDir Path dir) {
    SpillFolder folder = new SpillFolder(new LocalDisk(dir), Long.MAX_VALUE);
    assertThatThrownBy(() -> folder.admit(16 << 20, () -> false)).hasMessageContaining("too full");

    assertThatThrownBy(() -> folder.admit(1 << 20, () -> false)).hasMessageContaining("too full");
  }
}
