package winnow.cluster.raft.log;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.Shortage;

/**
 * Keeps the {@link CommitMark} on the disk up to date. Its caller waits for the disk only where
 * entries must not be applied before the mark is durable. The file stays open, so that a lack of
 * descriptors stops no commit.
 */
public final class MarkWriter {
  /** Between two marks that nobody awaits, or each entry would cost the leader a second sync. */
  private static final Duration REST = Duration.ofMillis(100);

  private final CountDownLatch closing = new CountDownLatch(1);
  private final Disk disk;
  private final Consumer<Throwable> onLateFailure;

  /** One waiting task is enough, since each writes the newest mark. */
  private final ExecutorService background =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().daemon().name("commit-mark").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private volatile CommitMark newest;

  // Guarded by this.
  private CommitMark written;
  private @Nullable DiskFile file;

  public MarkWriter(Disk disk, Consumer<Throwable> onLateFailure) {
    this.disk = disk;
    this.onLateFailure = onLateFailure;
    written = CommitMark.read(disk);
    newest = written;
  }

  public long index() {
    return newest.index();
  }

  /** For one thread only, which must not call again once this has thrown. */
  public void advance(CommitMark next) {
    // A mark that could not be read may be an exact one.
    boolean awaited = next.exact() || newest.exact() || newest.equals(CommitMark.NONE);
    newest = next;
    if (awaited) {
      write();
    } else {
      background.execute(this::writeLate);
    }
  }

  /** Waits for the last write, which must not reach the file of a later run of Raft. */
  public void close() {
    closing.countDown();
    background.close();
    synchronized (this) {
      if (file != null) {
        file.close();
        file = null;
      }
    }
  }

  private void writeLate() {
    try {
      write();
    } catch (Shortage _) {
      // The earlier mark stays true, and the next commit tries again.
    } catch (UncheckedIOException failure) {
      onLateFailure.accept(failure);
    }
    var _ = Uninterruptibles.awaitUninterruptibly(closing, REST);
  }

  private synchronized void write() {
    CommitMark mark = newest;
    if (written.equals(CommitMark.NONE)) {
      mark.create(disk);
    } else if (!mark.equals(written)) {
      if (file == null) {
        file = disk.open(CommitMark.FILE);
      }
      mark.overwrite(file, written);
    }
    written = mark;
  }
}
