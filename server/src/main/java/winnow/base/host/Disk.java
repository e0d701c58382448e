package winnow.base.host;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/**
 * A node's data folder. Names are relative, with '/' between folders, which are made as needed.
 * Every method blocks, is safe from any thread, and throws UncheckedIOException on failure.
 *
 * <p>After a power loss, a file's bytes are safe only up to its last {@link DiskFile#sync}, and a
 * creation, rename or deletion only once {@link #syncFolder} has followed it.
 */
public interface Disk {
  /** Creates an empty file, replacing any of that name. It is {@link DiskClaim#guard guarded}. */
  DiskFile create(String name, DiskClaim claim);

  DiskFile open(String name);

  /**
   * Opens a file to check what the disk itself has, whatever the page cache shows. It can only be
   * read, best in order, and only by this thread.
   */
  default DiskFile openUncached(String name) {
    return open(name);
  }

  /** False only if there is no such file or folder. It throws if it cannot tell. */
  boolean exists(String name);

  /** False also if it cannot tell, so only for those to whom a wrong no does no harm. */
  default boolean surelyExists(String name) {
    try {
      return exists(name);
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  /** The sorted names of a folder's entries, without the folder; none if it does not exist. */
  List<String> list(String folder);

  /** Atomically replaces {@code to}. */
  void rename(String from, String to);

  /** Deletes a file if it exists. Whoever has it open can still read it. */
  void delete(String name);

  void syncFolder(String folder);

  long freeBytes();

  /** The size of its files, counted only until it is enough. 0 if it cannot tell. */
  default long usedBytes(long enoughBytes) {
    return 0;
  }

  /**
   * Says whether large files should wait while the disk is congested, so that feeds' fsyncs stay
   * quick. They then fall behind, so the caller must end it in time.
   */
  default void favourFeeds(boolean favour) {}

  /** Empty if its calls cannot hang, as in the simulator. */
  default Optional<DiskCalls> calls() {
    return Optional.empty();
  }

  default byte[] readAll(String name) {
    try (DiskFile file = open(name)) {
      return file.readAll();
    }
  }

  /** Durably replaces a small file, so that a crash leaves the old content or the new. */
  default void replace(String name, byte[] bytes) {
    String draft = name + ".tmp";
    try (DiskFile file = create(draft, DiskClaim.UNLIMITED)) {
      file.write(0, bytes, 0, bytes.length);
      file.sync();
    }
    rename(draft, name);
    syncFolder(name.substring(0, Math.max(0, name.lastIndexOf('/'))));
  }
}
