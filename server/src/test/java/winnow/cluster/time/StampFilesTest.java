package winnow.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Disk;
import winnow.base.host.LocalDisk;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Stamp;

class StampFilesTest {
  @Test
  void aFileGoesOnceAllItsPagesHaveAlsoIfItIsFromBeforeTheUpgrade(@TempDir Path dir) {
    Disk disk = new LocalDisk(dir);
    StampFiles files = new StampFiles(disk);
    files.write(page(1030), true);
    files.write(page(1031), false);
    files.write(page(2048), false);

    files.deleteBefore(1030);
    for (long number : List.of(1030L, 1031L, 2048L)) {
      assertThat(files.read(7, number, _ -> true)).isEqualTo(page(number));
    }
    files.deleteBefore(1031);
    assertThat(disk.list("timeline")).containsExactly("stamps-1024", "stamps-2048");
    files.deleteBefore(2048);
    assertThat(disk.list("timeline")).containsExactly("stamps-2048");
    assertThat(files.read(7, 1031, _ -> true)).isNull();
  }

  private static StampPage page(long number) {
    return new StampPage(7, number, List.of(new Stamp(1, 0, number, 1, 0, false)), Bookmark.NONE);
  }
}
