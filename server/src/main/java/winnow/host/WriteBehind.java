package winnow.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Sends one file's writes to the disk a little at a time. One fsync of tens of megabytes fills the
 * disk's queue, and every log's fsync, and so every acknowledgement, waits behind it.
 */
final class WriteBehind {
  private static final long BACKGROUND_BYTES = 1 << 20;

  /** A writer that is this far ahead of the disk waits for it. */
  private static final long MAX_UNSYNCED_BYTES = 3 << 20;

  private static final Executor BACKGROUND =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("write-behind").daemon().factory());

  /** An fsync. */
  interface Sync {
    void run() throws IOException;
  }

  private final Path path;
  private final Sync sync;
  private final ReentrantLock lock = new ReentrantLock();
  private final AtomicLong unsyncedBytes = new AtomicLong();
  private final AtomicBoolean queued = new AtomicBoolean();

  /** The system tells of a lost write only once, so an early fsync's failure is kept for good. */
  private @Nullable IOException earlyFailure;

  WriteBehind(Path path, Sync sync) {
    this.path = path;
    this.sync = sync;
  }

  void wrote(long bytes) {
    long unsynced = unsyncedBytes.addAndGet(bytes);
    if (unsynced >= MAX_UNSYNCED_BYTES) {
      syncEarly();
    } else if (unsynced >= BACKGROUND_BYTES && queued.compareAndSet(false, true)) {
      BACKGROUND.execute(
          () -> {
            syncEarly();
            queued.set(false);
          });
    }
  }

  /** Makes all that was written durable, or fails. */
  void sync() throws IOException {
    lock.lock();
    try {
      if (earlyFailure != null) {
        throw new IOException(path + ": " + earlyFailure.getMessage(), earlyFailure);
      }
      unsyncedBytes.set(0);
      sync.run();
    } finally {
      lock.unlock();
    }
  }

  private void syncEarly() {
    lock.lock();
    try {
      if (unsyncedBytes.get() >= BACKGROUND_BYTES) {
        unsyncedBytes.set(0);
        // A file that has lost its name is scratch, which need never reach the disk.
        if (Files.exists(path)) {
          sync.run();
        }
      }
    } catch (IOException failure) {
      earlyFailure = failure;
    } finally {
      lock.unlock();
    }
  }
}
