package winnow.query.projected;

import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.query.read.ScanCoordinator;
import winnow.query.read.ScanStats;

/**
 * Ends the read of a sample that takes too long. No statement's timeout applies to it, nor to the
 * making of what is learnt from it. So a row may cost only a few times what the dearest plain one
 * does, and a projection of dearer rows is never learnt.
 */
final class SampleLimit {
  private static final long LOOK_MILLIS = 50;

  /** Code that has never run is slow at first. */
  private static final long FREE_MICROS = 1_000_000;

  private static final long MICROS_PER_ROW = 20;
  private static final long LONGEST_MILLIS = 60_000;

  private final Host host;
  private final Loop loop;

  SampleLimit(Host host) {
    this.host = host;
    loop = host.lightLoop("samples");
  }

  /** The read is closed if it passes the limit, until the result is run. */
  Runnable watch(ScanCoordinator read) {
    Watch watch = new Watch(read, host.nowMillis() + LONGEST_MILLIS);
    loop.after(LOOK_MILLIS, watch);
    return () -> watch.hasEnded = true;
  }

  private final class Watch implements Runnable {
    private final ScanCoordinator read;
    private final long deadlineMillis;
    volatile boolean hasEnded;

    Watch(ScanCoordinator read, long deadlineMillis) {
      this.read = read;
      this.deadlineMillis = deadlineMillis;
    }

    @Override
    public void run() {
      ScanStats spent = read.progress().scanned();
      if (spent.cpuMicros() > FREE_MICROS + MICROS_PER_ROW * spent.rowsExamined()
          || host.nowMillis() > deadlineMillis) {
        read.close();
      } else if (!hasEnded) {
        loop.after(LOOK_MILLIS, this);
      }
    }
  }
}
