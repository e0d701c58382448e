package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  @TempDir Path folder;

  @Test
  void otherUsersCannotEnterTheFoldersThatHoldRowsAndPasswords() throws IOException {
    new LocalDisk(folder).replace("ledger/papers", new byte[1]);
    assertThat(Files.getPosixFilePermissions(folder.resolve("ledger")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void anInterruptedReaderLeavesTheFileOpenForOthers() {
    Disk disk = new LocalDisk(folder);
    disk.replace("a/b", new byte[] {1, 2, 3});
    try (DiskFile file = disk.open("a/b")) {
      byte[] bytes = new byte[3];
      Thread.currentThread().interrupt();
      file.read(0, bytes, 0, 3);
      file.sync();
      assertThat(file.mapForProbes().toArray(ValueLayout.JAVA_BYTE)).isEqualTo(bytes);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(file.size()).isEqualTo(3);
      assertThatThrownBy(() -> file.read(1, bytes, 0, 3)).isInstanceOf(UncheckedIOException.class);
    }
  }
}
