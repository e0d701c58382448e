package winnow.base.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A folder of the real file system. */
public final class LocalDisk implements Disk {
  /** Something done to a file. */
  interface Io<T> {
    T run() throws IOException;
  }

  /** For the folders inside, which hold rows and passwords. */
  private static final FileAttribute<?> PRIVATE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private final Path root;

  public LocalDisk(Path root) {
    this.root = root.toAbsolutePath();
    makeFolder(this.root);
  }

  @Override
  public DiskFile create(String name) {
    Path path = root.resolve(name);
    makeFolder(parent(path));
    delete(name);
    return unchecked(() -> new LocalFile(Files.createFile(path)));
  }

  @Override
  public DiskFile open(String name) {
    return unchecked(() -> new LocalFile(root.resolve(name)));
  }

  @Override
  public boolean exists(String name) {
    return Files.exists(root.resolve(name));
  }

  @Override
  public List<String> list(String folder) {
    try (Stream<Path> entries = Files.list(root.resolve(folder))) {
      return entries.map(path -> path.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void rename(String from, String to) {
    Path target = root.resolve(to);
    makeFolder(parent(target));
    unchecked(() -> Files.move(root.resolve(from), target, StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    unchecked(() -> Files.deleteIfExists(root.resolve(name)));
  }

  @Override
  public void syncFolder(String folder) {
    if (exists(folder)) {
      sync(root.resolve(folder));
    }
  }

  @Override
  public long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  static <T> T unchecked(Io<T> action) {
    try {
      return action.run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Synchronized so that nobody finds a folder before its own name is durable. */
  private synchronized void makeFolder(Path folder) {
    if (!Files.isDirectory(folder)) {
      makeFolder(parent(folder));
      unchecked(
          () ->
              root.startsWith(folder)
                  ? Files.createDirectories(folder)
                  : Files.createDirectories(folder, PRIVATE));
      sync(parent(folder));
    }
  }

  private static void sync(Path folder) {
    try (AsynchronousFileChannel channel = LocalFile.channel(folder, StandardOpenOption.READ)) {
      channel.force(true);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }
}
