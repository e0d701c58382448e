package winnow.tools.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.List;
import java.util.stream.Stream;
import winnow.base.host.Presence;
import winnow.tools.client.DraftFile;
import winnow.tools.client.Problems;

/**
 * A folder of files that takes its name only once they are all on disk. It replaces none but an
 * empty one, so the files of two exports never lie together.
 */
final class DraftFolder implements AutoCloseable {
  private final Path folder;
  private final Path path;

  DraftFolder(Path wanted) throws IOException {
    boolean exists = Presence.exists(wanted);
    if (exists && !(Files.isDirectory(wanted) && entries(wanted).isEmpty())) {
      throw Problems.of(wanted + " exists, and is not an empty folder", "Name a new one.");
    }
    folder = exists ? wanted.toRealPath() : wanted.toAbsolutePath();
    if (!Files.isDirectory(folder.resolveSibling("."))) {
      throw Problems.of("the folder above " + wanted + " does not exist");
    }
    // Readers of a lake pass over a name that begins with a point.
    path =
        folder.resolveSibling(
            "." + folder.getFileName() + "." + ProcessHandle.current().pid() + ".tmp");
    Files.createDirectories(path);
    if (exists) {
      PosixFileAttributes old = Files.readAttributes(folder, PosixFileAttributes.class);
      Files.setAttribute(path, "posix:group", old.group());
      Files.setPosixFilePermissions(path, old.permissions());
    }
  }

  /** Where to write meanwhile. */
  Path path() {
    return path;
  }

  void clear() throws IOException {
    for (Path file : entries(path)) {
      Files.delete(file);
    }
  }

  void publish() throws IOException {
    for (Path file : entries(path)) {
      DraftFile.sync(file);
    }
    DraftFile.sync(path);
    Files.move(path, folder, StandardCopyOption.ATOMIC_MOVE);
    DraftFile.sync(folder.resolveSibling("."));
  }

  private static List<Path> entries(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }

  @Override
  public void close() throws IOException {
    if (Presence.exists(path)) {
      clear();
      Files.delete(path);
    }
  }
}
