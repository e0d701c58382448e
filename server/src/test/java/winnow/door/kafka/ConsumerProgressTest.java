package winnow.door.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ConsumerProgressTest {
  private final AtomicLong clock = new AtomicLong();
  private final ConsumerProgress progress = new ConsumerProgress(clock::get);

  @Test
  void aLongReadThatSucceedsIsNoStall() {
    progress.untimed(
        () -> {
          takeLong();
          assertThat(progress.isStalled()).isFalse();
        });

    assertThat(progress.isStalled()).isFalse();
  }

  @Test
  void aLongReadThatFailsIsAStallAlsoDuringTheNextTry() {
    Runnable read =
        () -> {
          takeLong();
          throw new IllegalStateException("no holder answers");
        };
    assertThatIllegalStateException().isThrownBy(() -> progress.untimed(read));
    progress.endRound(false);

    assertThat(progress.isStalled()).isTrue();
    progress.untimed(() -> assertThat(progress.isStalled()).isTrue());
  }

  private void takeLong() {
    clock.addAndGet(2 * ConsumerProgress.PATIENCE_MILLIS);
  }
}
