package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiskTurnsTest {
  private final DiskTurns turns = new DiskTurns(8);
  private final CompletableFuture<Boolean> free = new CompletableFuture<>();
  private final List<CompletableFuture<Void>> steps = new ArrayList<>();
  private final StringBuilder sent = new StringBuilder();

  @BeforeEach
  void occupyTheDisk() {
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    steps.add(
        turns.send(
            () -> {
              begun.complete(true);
              free.join();
            }));
    begun.join();
    turns.favourFeeds(true);
  }

  @AfterEach
  void freeIt() {
    free.complete(true);
  }

  @Test
  void urgentStepsGoFirst() {
    queue("--UU");
    assertThat(order()).isEqualTo("UU--");
  }

  @Test
  void tooManyHoldUpTheirWriter() throws InterruptedException {
    queue("UUUUUUUU");
    Thread writer = Thread.startVirtualThread(() -> turns.sendUrgently(() -> {}).join());
    assertThat(writer.join(Duration.ofMillis(100))).isFalse();

    assertThat(order()).hasSize(8);
    assertThat(writer.join(Duration.ofSeconds(30))).isTrue();
  }

  @Test
  void aSlowStepIsFollowedByARest() {
    Stopwatch rest = Stopwatch.createUnstarted();
    steps.add(
        turns.send(
            () -> {
              Uninterruptibles.sleepUninterruptibly(DiskTurns.LONGEST_REST);
              rest.start();
            }));
    steps.add(turns.send(rest::stop));
    order();

    assertThat(rest.elapsed()).isGreaterThanOrEqualTo(DiskTurns.LONGEST_REST);
  }

  /** Queues an urgent step for each U, and a usual one for each dash. */
  private void queue(String kinds) {
    for (String kind : kinds.split("", 0)) {
      Runnable step = () -> sent.append(kind);
      steps.add(kind.equals("U") ? turns.sendUrgently(step) : turns.send(step));
    }
  }

  private String order() {
    freeIt();
    steps.forEach(CompletableFuture::join);
    return sent.toString();
  }
}
