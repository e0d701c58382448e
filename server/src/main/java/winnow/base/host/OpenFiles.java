package winnow.base.host;

import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.locks.Lock;

/**
 * The files of one disk that are open. There may be any number, since only the most recently used
 * keep a descriptor: the others find their file again by its name. So every change of a name goes
 * through here.
 *
 * <p>A name's lock is taken before a file's monitor, and that before this object's.
 */
final class OpenFiles {
  private static final int NAME_LOCKS = 256;

  final DiskCalls calls = new DiskCalls();

  /** Deferred steps stay in the page cache, and take at most half of the heap's size there. */
  final DiskTurns turns =
      new DiskTurns(
          Math.clamp(Runtime.getRuntime().maxMemory() / 2 / WriteBehind.STEP_BYTES, 8, 1024));

  private final int maxDescriptors;
  private final Striped<Lock> names = Striped.lock(NAME_LOCKS);
  private final Map<Path, List<LocalFile>> byName = new HashMap<>();

  /** Those with a descriptor, in the order in which they are asked to give it up. */
  private final SequencedSet<LocalFile> awake = new LinkedHashSet<>();

  OpenFiles(int maxDescriptors) {
    this.maxDescriptors = maxDescriptors;
  }

  LocalFile open(Path path) {
    makeRoom();
    return holding(
        List.of(path),
        () -> {
          LocalFile file = new LocalFile(this, path);
          add(path, file);
          woke(file);
          return file;
        });
  }

  void rename(Path from, Path to) {
    holding(
        List.of(from, to),
        () -> {
          orphan(to);
          Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
          for (LocalFile file : named(from)) {
            file.renamed(to);
          }
          return to;
        });
  }

  void delete(Path path) {
    holding(
        List.of(path),
        () -> {
          orphan(path);
          return Files.deleteIfExists(path);
        });
  }

  /** Runs an action that waits for nothing but the disk. */
  <T> T watched(LocalDisk.Io<T> action) {
    return LocalDisk.unchecked(() -> calls.during(action));
  }

  /** Runs an action while these names stay as they are. */
  <T> T holding(List<Path> paths, LocalDisk.Io<T> action) {
    Iterable<Lock> locks = names.bulkGet(paths);
    locks.forEach(Lock::lock);
    try {
      return watched(action);
    } finally {
      locks.forEach(Lock::unlock);
    }
  }

  /** Takes descriptors back until one more fits. A file that was used lately gets another turn. */
  void makeRoom() {
    int turns;
    synchronized (this) {
      turns = 2 * awake.size();
    }
    for (; turns > 0; turns--) {
      LocalFile oldest;
      synchronized (this) {
        if (awake.size() < maxDescriptors) {
          return;
        }
        oldest = awake.getFirst();
        awake.addLast(oldest);
      }
      oldest.restIfIdle();
    }
  }

  synchronized void woke(LocalFile file) {
    awake.add(file);
  }

  synchronized void rested(LocalFile file) {
    awake.remove(file);
  }

  synchronized void add(Path path, LocalFile file) {
    byName.computeIfAbsent(path, _ -> new ArrayList<>(1)).add(file);
  }

  synchronized void remove(Path path, LocalFile file) {
    byName.computeIfPresent(path, (_, all) -> all.remove(file) && all.isEmpty() ? null : all);
  }

  private synchronized List<LocalFile> named(Path path) {
    return List.copyOf(byName.getOrDefault(path, List.of()));
  }

  /** Whoever has the file open must be able to go on once its name is gone. */
  private void orphan(Path path) throws IOException {
    for (LocalFile file : named(path)) {
      file.keepWithoutName();
    }
  }
}
