package winnow.tools.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** A file that takes its name only once it is whole and on disk. */
final class DraftFile implements AutoCloseable {
  private final Path file;
  private final Path path;

  DraftFile(Path file) {
    this.file = file.toAbsolutePath();
    if (!Files.isDirectory(this.file.resolveSibling("."))) {
      throw Problems.of("the folder of " + file + " does not exist");
    }
    this.path = Path.of(this.file + "." + ProcessHandle.current().pid() + ".tmp");
  }

  /** Where to write meanwhile. */
  Path path() {
    return path;
  }

  void publish() throws IOException {
    sync(path);
    Files.move(path, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.resolveSibling("."));
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
