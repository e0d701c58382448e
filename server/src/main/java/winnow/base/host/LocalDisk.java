package winnow.base.host;

import java.io.File;
import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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

  /** A quarter of the 4,096 that a node may count on. The rest are for links and clients. */
  private static final int MAX_DESCRIPTORS = 1024;

  private final Path root;
  private final OpenFiles files;

  public LocalDisk(Path root) {
    this(root, MAX_DESCRIPTORS);
  }

  LocalDisk(Path root, int maxDescriptors) {
    this.root = root.toAbsolutePath();
    this.files = new OpenFiles(maxDescriptors);
    makeFolder(this.root);
  }

  @Override
  public DiskFile create(String name, DiskClaim claim) {
    Path path = root.resolve(name);
    makeFolder(parent(path));
    delete(name);
    return claim.guard(files.open(files.watched(() -> Files.createFile(path))));
  }

  @Override
  public DiskFile open(String name) {
    return files.open(root.resolve(name));
  }

  @Override
  public DiskFile openUncached(String name) {
    return files.watched(() -> new UncachedFile(files, root.resolve(name)));
  }

  @Override
  public boolean exists(String name) {
    return files.watched(() -> Presence.exists(root.resolve(name)));
  }

  @Override
  public List<String> list(String folder) {
    try (Stream<Path> entries = Files.list(root.resolve(folder))) {
      return entries.map(path -> path.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException failure) {
      throw Shortage.orFailure(failure);
    }
  }

  @Override
  public void rename(String from, String to) {
    Path target = root.resolve(to);
    makeFolder(parent(target));
    files.rename(root.resolve(from), target);
  }

  @Override
  public void delete(String name) {
    files.delete(root.resolve(name));
  }

  @Override
  public void syncFolder(String folder) {
    if (exists(folder)) {
      sync(root.resolve(folder));
    }
  }

  @Override
  public long freeBytes() {
    return files.watched(root.toFile()::getUsableSpace);
  }

  @Override
  public long usedBytes(long enoughBytes) {
    Iterator<File> all =
        com.google.common.io.Files.fileTraverser().breadthFirst(root.toFile()).iterator();
    long bytes = 0;
    while (bytes < enoughBytes && all.hasNext()) {
      File one = all.next();
      bytes += one.isFile() ? one.length() : 0;
    }
    return bytes;
  }

  @Override
  public void favourFeeds(boolean favour) {
    files.turns.favourFeeds(favour);
  }

  @Override
  public Optional<DiskCalls> calls() {
    return Optional.of(files.calls);
  }

  static <T> T unchecked(Io<T> action) {
    try {
      return action.run();
    } catch (IOException failure) {
      throw Shortage.orFailure(failure);
    }
  }

  /** Synchronized so that nobody finds a folder before its own name is durable. */
  private synchronized void makeFolder(Path folder) {
    if (!files.watched(() -> Files.isDirectory(folder))) {
      makeFolder(parent(folder));
      files.watched(
          () ->
              root.startsWith(folder)
                  ? Files.createDirectories(folder)
                  : Files.createDirectories(folder, PRIVATE));
      sync(parent(folder));
    }
  }

  private void sync(Path folder) {
    files.watched(
        () -> {
          try (AsynchronousFileChannel channel =
              LocalFile.channel(folder, StandardOpenOption.READ)) {
            channel.force(true);
            return folder;
          }
        });
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }
}
