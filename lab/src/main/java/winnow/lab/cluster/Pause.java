package winnow.lab.cluster;

import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;

/** Sleeping, where an interrupt cancels the work in hand. */
public final class Pause {
  private Pause() {}

  public static void millis(long millis) {
    until(System.nanoTime() + millis * 1_000_000);
  }

  public static void until(long nanoTime) {
    for (long left = nanoTime - System.nanoTime(); left > 0; left = nanoTime - System.nanoTime()) {
      LockSupport.parkNanos(left);
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException();
      }
    }
  }
}
