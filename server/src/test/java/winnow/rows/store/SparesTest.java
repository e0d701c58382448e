package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.DiskClaim;
import winnow.base.host.LocalDisk;

class SparesTest {
  @ParameterizedTest
  @CsvSource({"2, 10", "40, 40", "500, 10"})
  void aFinishedLogWaitsAsLongAsItLivedUnlessItsFeedIsSlow(
      int lived, int waited, @TempDir Path folder) {
    LocalDisk disk = new LocalDisk(folder);
    Spares spares = new Spares(disk);
    FileId log = FileId.log(1, 2);
    assertThat(spares.renameTo(log)).isFalse();
    disk.create(log.path(), DiskClaim.UNLIMITED).close();
    for (int sweep = 0; sweep < lived; sweep++) {
      spares.expire(false);
    }
    assertThat(
            spares.offer(log, new SharedFile(disk, new OpenSegments(1, Long.MAX_VALUE), log, null)))
        .isTrue();
    for (int sweep = 0; sweep < waited; sweep++) {
      assertThat(spares.expire(false)).isEmpty();
    }
    assertThat(spares.expire(false)).hasSize(1);
  }

  @Test
  void noneWaitsWhenItsRoomIsNeeded(@TempDir Path folder) {
    LocalDisk disk = new LocalDisk(folder);
    Spares spares = new Spares(disk);
    FileId log = FileId.log(1, 2);
    disk.create(log.path(), DiskClaim.UNLIMITED).close();
    spares.offer(log, new SharedFile(disk, new OpenSegments(1, Long.MAX_VALUE), log, null));

    assertThat(spares.expire(true)).hasSize(1);
  }
}
