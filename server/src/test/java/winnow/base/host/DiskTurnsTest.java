package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
  void deferredStepsGoLastWhileFeedsAreFavoured() {
    queue("ddUU");
    assertThat(order()).isEqualTo("UUdd");
  }

  @Test
  void andFirstOnceTheyAreNot() {
    queue("UUdd");
    turns.favourFeeds(false);
    assertThat(order()).isEqualTo("ddUU");
  }

  @Test
  void tooManyGoFirstAndHoldUpTheirWriter() throws InterruptedException {
    queue("Udddddddd");
    Thread writer = Thread.startVirtualThread(() -> turns.defer(() -> {}).join());
    assertThat(writer.join(Duration.ofMillis(100))).isFalse();

    assertThat(order()).startsWith("d").endsWith("dddddd");
    assertThat(writer.join(Duration.ofSeconds(30))).isTrue();
  }

  @Test
  void whileTheyAreRepaidTheirWriterAddsThreeForEveryFourSent() throws InterruptedException {
    CompletableFuture<Boolean> fourthEnds = new CompletableFuture<>();
    queue("ddd");
    steps.add(turns.defer(fourthEnds::join));
    queue("dddd");
    freeIt();

    assertThat(Thread.startVirtualThread(() -> queue("ddd")).join(Duration.ofSeconds(30))).isTrue();
    assertThat(Thread.startVirtualThread(() -> queue("d")).join(Duration.ofMillis(100))).isFalse();
    fourthEnds.complete(true);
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

  @Test
  void deferredStepsSitOutAQuickDisksSlowSpell() {
    queue("U".repeat(2 * DiskTurns.STEPS_OF_QUICK_DISK));
    assertThat(waitOfDeferredStepAfterASlowOne()).isGreaterThanOrEqualTo(DiskTurns.LONGEST_SPELL);
  }

  @Test
  void butDoNotWaitForADiskThatWasNeverQuick() {
    assertThat(waitOfDeferredStepAfterASlowOne()).isLessThan(DiskTurns.LONGEST_SPELL);
  }

  @Test
  void anFsyncFindsFewStepsLeftThoughItsFileGrowsFasterThanTheDiskTakesIt() throws Exception {
    DiskTurns slow = new DiskTurns(200);
    slow.favourFeeds(true);
    AtomicInteger unsent = new AtomicInteger();
    AtomicInteger fewest = new AtomicInteger(Integer.MAX_VALUE);
    Runnable write =
        () -> {
          unsent.incrementAndGet();
          var _ =
              slow.defer(
                  () -> {
                    free.join();
                    fewest.accumulateAndGet(unsent.decrementAndGet(), Math::min);
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
                  });
        };
    for (int step = 0; step < 100; step++) {
      write.run();
    }
    Thread fsync = Thread.ofPlatform().start(() -> slow.awaitFewDeferred(Duration.ofMillis(10)));
    free.complete(true);
    for (int step = 0; step < 2_000 && fsync.isAlive(); step++) {
      write.run();
      Thread.sleep(1);
    }

    assertThat(fsync.isAlive()).isFalse();
    assertThat(fewest).hasValueLessThanOrEqualTo(2 * DiskTurns.FEW + 2);
  }

  private Duration waitOfDeferredStepAfterASlowOne() {
    Stopwatch wait = Stopwatch.createUnstarted();
    steps.add(
        turns.send(
            () -> {
              Uninterruptibles.sleepUninterruptibly(DiskTurns.LONGEST_REST);
              wait.start();
            }));
    steps.add(turns.defer(wait::stop));
    order();
    return wait.elapsed();
  }

  /** Queues a deferred step for each d, and a usual one for each U. */
  private void queue(String kinds) {
    for (String kind : kinds.split("", 0)) {
      Runnable step = () -> sent.append(kind);
      steps.add(kind.equals("d") ? turns.defer(step) : turns.send(step));
    }
  }

  private String order() {
    freeIt();
    steps.forEach(CompletableFuture::join);
    return sent.toString();
  }
}
