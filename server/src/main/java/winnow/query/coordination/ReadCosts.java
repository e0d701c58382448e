package winnow.query.coordination;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import winnow.query.exec.memory.Ticket;
import winnow.query.read.ScanCoordinator;
import winnow.query.schedule.WorkKind;

/**
 * What each kind of read has lately cost its holders, which decides whether the next one is quick.
 * Safe from any thread.
 */
public final class ReadCosts {
  /** Until it has been timed, a read of more rows than this counts as large. */
  private static final long FEW_ROWS = 1 << 17;

  private static final long LEAST_QUICK_MICROS = 100_000;

  /** Asking a holder costs about this, however little it has to read. */
  private static final long QUICK_MICROS_PER_NODE = 1000;

  private static final int KINDS = 4096;

  private final Cache<Long, Long> micros =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(KINDS).build();

  /** The turn that a read of so many rows needs, in a cluster of so many nodes. */
  Ticket.Size sizeOf(WorkKind kind, long rows, int nodes) {
    Long known = micros.getIfPresent(kind.over(rows).shape());
    boolean quick =
        known == null
            ? rows <= FEW_ROWS
            : known <= Math.max(LEAST_QUICK_MICROS, QUICK_MICROS_PER_NODE * nodes);
    return quick ? Ticket.Size.QUICK : Ticket.Size.LARGE;
  }

  /**
   * Notes a read that has ended. One that needed all its rows and was given up can only show that
   * its kind costs more than was thought.
   */
  void note(WorkKind kind, long rows, ScanCoordinator.Progress progress, boolean needsAllRows) {
    long key = kind.over(rows).shape();
    long took = progress.scanned().cpuMicros();
    if (needsAllRows && !progress.isComplete()) {
      micros.asMap().computeIfPresent(key, (_, before) -> Math.max(before, took));
    } else if (progress.pages() > 0) {
      micros.asMap().merge(key, took, (before, last) -> (3 * before + last) / 4);
    }
  }
}
