package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Disk;
import winnow.base.host.DiskRoom;
import winnow.base.host.DiskThreads;
import winnow.base.host.LocalDisk;

class SpoolTest {
  @Test
  void evenItsFirstBytesLeaveTheLedgerItsRoom(@TempDir Path dir) {
    Disk disk = new LocalDisk(dir);
    DiskRoom full = new DiskRoom(disk::freeBytes, 1L << 55);

    try (Spool spool = new Spool(disk, new DiskThreads(disk, "spool"), full)) {
      assertThatThrownBy(() -> spool.write(new byte[100], 100)).hasMessageContaining("no room");
    }
  }
}
