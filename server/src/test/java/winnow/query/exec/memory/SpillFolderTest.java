package winnow.query.exec.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;

class SpillFolderTest {
  @Test
  void aDiskThatWasFoundFullTakesNoSmallSpills(@TempDir Path dir) {
    long[] free = {1000};
    DiskRoom room = new DiskRoom(() -> free[0], 1000);
    SpillFolder folder = new SpillFolder(new LocalDisk(dir), room);
    try (DiskFile file = folder.create()) {
      assertThat(folder.isFull()).isFalse();
      assertThatThrownBy(() -> file.write(0, new byte[1], 0, 1)).hasMessageContaining("too full");
      assertThat(folder.isFull()).isTrue();

      free[0] = 2000;
      room.measure();

      assertThat(folder.isFull()).isFalse();
      file.write(0, new byte[1], 0, 1);
    }
  }
}
