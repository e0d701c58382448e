package winnow.door.session.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Disk;
import winnow.base.host.DiskRoom;
import winnow.base.host.DiskThreads;
import winnow.base.host.LocalDisk;

class SpoolTest {
  private static final long MB = 1 << 20;
  private static final long RESERVE_BYTES = 1000 * MB;

  @TempDir Path dir;
  private volatile long freeBytes;

  @Test
  void evenItsFirstBytesLeaveTheLedgerItsRoom() {
    freeBytes = 16 * MB;
    Disk disk = disk();

    try (Spool spool = new Spool(disk, new DiskThreads(disk, "spool"), room())) {
      assertThatThrownBy(() -> spool.write(new byte[100], 100)).hasMessageContaining("no room");
    }
  }

  @Test
  void spoolsLeaveHalfOfTheReserveIfItWasWhole() {
    assertThat(leftByManySpools(RESERVE_BYTES + 100 * MB)).isEqualTo(RESERVE_BYTES / 2);
  }

  @Test
  void onAFullDiskSpoolsShareHalfOfWhatIsFree() {
    assertThat(leftByManySpools(100 * MB)).isEqualTo(50 * MB);
  }

  @Test
  void aClosedSpoolGivesItsShareBack() {
    freeBytes = 17 * MB;
    Disk disk = disk();
    DiskThreads threads = new DiskThreads(disk, "spool");
    SpoolRoom room = room();
    for (int i = 0; i < 20; i++) {
      try (Spool spool = new Spool(disk, threads, room)) {
        assertThat(spool.write(new byte[(int) MB], (int) MB).length()).isEqualTo(MB);
      }
    }
  }

  private long leftByManySpools(long bytes) {
    freeBytes = bytes;
    SpoolRoom room = room();
    assertThatThrownBy(
            () -> {
              for (long left = bytes; left > 0; left -= MB) {
                freeBytes = left;
                room.new Share().take(MB);
              }
            })
        .hasMessageContaining("no room");
    return freeBytes;
  }

  private SpoolRoom room() {
    return new SpoolRoom(new DiskRoom(() -> freeBytes, RESERVE_BYTES));
  }

  private Disk disk() {
    Disk real = new LocalDisk(dir);
    return Reflection.newProxy(
        Disk.class,
        (_, method, arguments) ->
            method.getName().equals("freeBytes") ? freeBytes : method.invoke(real, arguments));
  }
}
