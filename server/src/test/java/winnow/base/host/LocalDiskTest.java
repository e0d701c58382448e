package winnow.base.host;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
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

  /** A link to itself fails every call, as a folder on a failing disk does, and also for root. */
  @Test
  void aFileThatCannotBeLookedUpIsNotTakenForMissing() throws IOException {
    Disk disk = new LocalDisk(folder);
    Files.createSymbolicLink(folder.resolve("bad"), Path.of("bad"));

    assertThat(disk.exists("absent/file")).isFalse();
    assertThatThrownBy(() -> disk.exists("bad/file")).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> disk.syncFolder("bad")).isInstanceOf(UncheckedIOException.class);
  }

  /** Not even root may open a running program for writing, as on a read-only file system. */
  @Test
  void aFileThatCannotBeWrittenIsReadAndTakesWritesOnceItCan() throws Exception {
    Path program = Files.copy(Path.of("/bin/sh"), folder.resolve("sh"));
    byte[] content = Files.readAllBytes(program);
    Disk disk = new LocalDisk(folder, 1);
    disk.replace("other", new byte[1]);
    DiskFile rested = disk.open("sh");
    disk.readAll("other");
    Process running = new ProcessBuilder(program.toString()).start();
    try (rested) {
      assertThat(disk.readAll("sh")).isEqualTo(content);
      assertThat(rested.map().toArray(ValueLayout.JAVA_BYTE)).isEqualTo(content);
      assertThatThrownBy(() -> rested.truncate(1)).isInstanceOf(UncheckedIOException.class);

      running.destroyForcibly().waitFor();
      rested.truncate(1);
      rested.sync();
      assertThat(disk.readAll("sh")).containsExactly(content[0]);
    } finally {
      running.destroyForcibly();
    }
    assertThat(descriptors()).isZero();
  }

  @Test
  void anyNumberOfOpenFilesShareAFewDescriptorsThroughRenamesAndDeletes() throws IOException {
    Disk disk = new LocalDisk(folder, 4);
    List<DiskFile> files = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      disk.replace("f/" + i, new byte[] {(byte) i});
      files.add(disk.open("f/" + i));
    }
    assertThat(descriptors()).isLessThanOrEqualTo(4);

    disk.rename("f/0", "f/moved");
    disk.replace("f/0", new byte[] {-1});
    disk.replace("f/1", new byte[] {-1});
    disk.delete("f/2");
    for (int i = 0; i < 100; i++) {
      byte[] content = new byte[1];
      files.get(i).read(0, content, 0, 1);
      assertThat(content).containsExactly(i);
      assertThat(files.get(i).map().toArray(ValueLayout.JAVA_BYTE)).containsExactly(i);
    }
    assertThat(descriptors()).isLessThanOrEqualTo(8);
    files.forEach(DiskFile::close);
    assertThat(descriptors()).isZero();
  }

  @Test
  void aFileKeepsItsDescriptorUntilItsWritesAreSynced() throws IOException {
    Disk disk = new LocalDisk(folder, 2);
    List<DiskFile> files = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      files.add(disk.create("f/" + i, DiskClaim.UNLIMITED));
      files.getLast().write(0, new byte[1], 0, 1);
    }
    assertThat(descriptors()).isEqualTo(10);
    files.forEach(DiskFile::sync);
    disk.open("f/0").close();
    assertThat(descriptors()).isLessThanOrEqualTo(2);
    files.forEach(DiskFile::close);
  }

  /** Those of this process that are of files in the test's folder. */
  private long descriptors() throws IOException {
    long count = 0;
    for (File link : requireNonNull(new File("/proc/self/fd").listFiles())) {
      try {
        count += Files.readSymbolicLink(link.toPath()).startsWith(folder.toRealPath()) ? 1 : 0;
      } catch (NoSuchFileException _) {
        // It was the listing's own.
      }
    }
    return count;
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
