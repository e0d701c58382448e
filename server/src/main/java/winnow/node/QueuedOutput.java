package winnow.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes on a thread of its own. The log may be on a disk that hangs, or in a pipe that nobody
 * reads, and a leader that waited there would neither work nor hand over. What does not fit in the
 * queue is dropped, and counted in the output.
 */
final class QueuedOutput extends OutputStream {
  private static final int QUEUE_BYTES = 1 << 20;

  /** The heap that a queued write takes beside its bytes. */
  private static final int WRITE_BYTES = 100;

  private static final Duration CLOSING = Duration.ofSeconds(5);

  private final PrintStream target;
  private final Semaphore room = new Semaphore(QUEUE_BYTES);
  private final AtomicLong droppedBytes = new AtomicLong();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("log").factory());

  QueuedOutput(PrintStream target) {
    this.target = target;
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int from, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, from, from + length);
    if (writer.isShutdown() || !room.tryAcquire(WRITE_BYTES + length)) {
      droppedBytes.addAndGet(length);
      return;
    }
    long dropped = droppedBytes.getAndSet(0);
    writer.execute(
        () -> {
          room.release(WRITE_BYTES + length);
          if (dropped > 0) {
            target.printf("%n%d bytes of the log could not be written in time%n", dropped);
          }
          target.write(copy, 0, length);
          target.flush();
        });
  }

  /** Waits a while for what is queued. The target stays open. */
  @Override
  public void close() {
    synchronized (this) {
      writer.shutdown();
    }
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(writer, CLOSING);
  }
}
