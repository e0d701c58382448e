package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.DiskRoom.Use;

class DiskRoomTest {
  @TempDir Path dir;

  @Test
  void aNodeThatHasFilledItsDiskRestartsWithTheSameReserve() throws IOException {
    DiskRoom first = startWithFree(1600 << 20);
    try (RandomAccessFile sparse = new RandomAccessFile(dir.resolve("rows").toFile(), "rw")) {
      sparse.setLength(1450 << 20);
    }

    DiskRoom second = startWithFree(150 << 20);

    assertThat(second.keptBytes(Use.KEYS)).isEqualTo(first.keptBytes(Use.KEYS));
    assertThat(second.allows(Use.ROWS)).isFalse();
  }

  @Test
  void aSmallRewriteThatFitsAgainEndsNoRefusalOfASplit() {
    long[] free = {0};
    DiskRoom room = new DiskRoom(() -> free[0], 100);
    room.keyRangeRefusal().note(Use.COPY, 10_000, 0);
    room.shardRewriteRefusal().note(Use.REWRITE, 100, 0);

    free[0] = 1000;
    room.measure();
    assertThat(room.refusesKeyRanges(1)).isTrue();

    free[0] = 20_000;
    room.measure();
    assertThat(room.refusesKeyRanges(1)).isFalse();
  }

  @Test
  void aRefusalThatHasEndedDoesNotReturnWhenTheDiskFillsAgain() {
    long[] free = {20_000};
    DiskRoom room = new DiskRoom(() -> free[0], 100);
    room.keyRangeRefusal().note(Use.COPY, 10_000, 0);
    assertThat(room.refusesKeyRanges(1)).isFalse();

    free[0] = 5000;
    room.measure();

    assertThat(room.refusesKeyRanges(2)).isFalse();
  }

  private DiskRoom startWithFree(long bytes) {
    Disk real = new LocalDisk(dir);
    return DiskRoom.of(
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) ->
                method.getName().equals("freeBytes") ? bytes : method.invoke(real, arguments)),
        Settings.DEFAULTS);
  }
}
