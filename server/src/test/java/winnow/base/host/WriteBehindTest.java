package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.base.host.WriteBehind.MAX_WAITING_STEPS;
import static winnow.base.host.WriteBehind.STEP_BYTES;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class WriteBehindTest {
  private final BlockingQueue<List<Long>> steps = new LinkedBlockingQueue<>();

  @Test
  void smallWritesAreSentTogetherOnceTheyMakeAStep() throws InterruptedException {
    WriteBehind file =
        new WriteBehind(new DiskTurns(8), (from, to) -> steps.add(List.of(from, to)));
    for (long at = 0; at < 2 * STEP_BYTES; at += STEP_BYTES / 4) {
      file.wrote(at, STEP_BYTES / 4, false);
    }
    assertThat(steps.take()).containsExactly(0L, STEP_BYTES);
    assertThat(steps.take()).containsExactly(STEP_BYTES, 2 * STEP_BYTES);
  }

  @Test
  void aWriterFarAheadOfTheDiskWaitsForIt() throws InterruptedException {
    Semaphore disk = new Semaphore(0);
    WriteBehind file = new WriteBehind(new DiskTurns(8), (_, _) -> disk.acquireUninterruptibly());
    Thread writer =
        Thread.startVirtualThread(
            () -> {
              for (int step = 0; step <= MAX_WAITING_STEPS; step++) {
                file.wrote(step * STEP_BYTES, STEP_BYTES, false);
              }
            });
    try {
      assertThat(writer.join(Duration.ofMillis(100))).isFalse();
    } finally {
      disk.release(MAX_WAITING_STEPS + 1);
    }
    assertThat(writer.join(Duration.ofSeconds(30))).isTrue();
  }
}
