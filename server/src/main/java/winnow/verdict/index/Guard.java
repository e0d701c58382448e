package winnow.verdict.index;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MappedFaults;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * An index's lock, which is fair so that look-ups and judging take turns, and its first failure,
 * after which it does no more work.
 */
final class Guard {
  private final ReentrantLock lock = new ReentrantLock(true);
  private volatile @Nullable WinnowException failure;

  @Nullable WinnowException failure() {
    return failure;
  }

  void locked(Runnable work) {
    always(() -> unlocked(work));
  }

  <T> T get(Supplier<T> work) {
    lock.lock();
    try {
      return watch(work);
    } finally {
      lock.unlock();
    }
  }

  void unlocked(Runnable work) {
    watch(
        () -> {
          work.run();
          return this;
        });
  }

  /** Takes the lock even after a failure, to keep track of open files. */
  void always(Runnable work) {
    lock.lock();
    try {
      work.run();
    } finally {
      lock.unlock();
    }
  }

  void close() {
    failure = new WinnowException(SqlState.UNAVAILABLE, "the key index is closed");
  }

  /** Runs work without the lock. */
  <T> T watch(Supplier<T> work) {
    WinnowException stopped = failure;
    if (stopped != null) {
      throw stopped;
    }
    try {
      try {
        return work.get();
      } finally {
        MappedFaults.raisePending();
      }
    } catch (RuntimeException | InternalError thrown) {
      // InternalError is how the JVM reports a mapped page that cannot be read.
      stopped = failure;
      if (stopped == null) {
        stopped = WinnowException.of(thrown);
        failure = stopped;
      }
      throw stopped;
    }
  }
}
