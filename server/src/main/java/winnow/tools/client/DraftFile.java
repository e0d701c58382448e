package winnow.tools.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Presence;

/** A file that takes its name only once it is whole and on disk. */
public final class DraftFile implements AutoCloseable {
  private final Path file;
  private final Path path;
  private @Nullable PosixFileAttributes replaced;

  /** A file that only its owner may read. */
  public DraftFile(Path file) throws IOException {
    this(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** A file that those may read who may read the one it replaces, or else any new file. */
  public static DraftFile replacing(Path file) throws IOException {
    if (!Presence.exists(file)) {
      return new DraftFile(file, new FileAttribute<?>[0]);
    }
    PosixFileAttributes old = Files.readAttributes(file, PosixFileAttributes.class);
    if (!old.isRegularFile()) {
      throw Problems.of(file + " is not a regular file");
    }
    DraftFile draft = new DraftFile(file.toRealPath());
    draft.replaced = old;
    return draft;
  }

  private DraftFile(Path file, FileAttribute<?>... mode) throws IOException {
    this.file = file.toAbsolutePath();
    if (!Files.isDirectory(this.file.resolveSibling("."))) {
      throw Problems.of("the folder of " + file + " does not exist");
    }
    this.path = Path.of(this.file + "." + ProcessHandle.current().pid() + ".tmp");
    Files.deleteIfExists(path);
    Files.createFile(path, mode);
  }

  /** Where to write meanwhile. */
  public Path path() {
    return path;
  }

  public void publish() throws IOException {
    sync(path);
    if (replaced != null) {
      Files.setAttribute(path, "posix:group", replaced.group());
      Files.setPosixFilePermissions(path, replaced.permissions());
    }
    Files.move(path, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.resolveSibling("."));
  }

  /** Of a file or a folder. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
