package winnow.base.host;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadLoopTest {
  private final List<Throwable> broken = new CopyOnWriteArrayList<>();
  private final ThreadLoop light = new ThreadLoop("light", () -> true, broken::add);
  private final ThreadLoop plain = new ThreadLoop("plain", () -> false, broken::add);

  @AfterEach
  void stop() {
    for (ThreadLoop loop : List.of(light, plain)) {
      loop.stop();
      loop.awaitStop();
    }
  }

  @Test
  void aCarrierRunsAnIdleLightLoopOnceItsOwnWorkIsDone() {
    List<String> steps = new CopyOnWriteArrayList<>();
    whenCarried(() -> steps.add("task"), () -> steps.add("work"));
    assertThat(steps).containsExactly("work", "task");
  }

  @Test
  void onlyLightLoopsAreCarriedAndNeverByVirtualThreads() throws Exception {
    for (int i = 0; i < 50; i++) {
      Thread.sleep(1);
      assertThat(runnerOf(plain).getName()).startsWith("plain");
      Thread runner =
          CompletableFuture.supplyAsync(() -> runnerOf(light), Thread::startVirtualThread).get();
      assertThat(runner.getName()).startsWith("light");
    }
  }

  @Test
  void aCarrierLeavesTheRestAfterALongTask() {
    CompletableFuture<Thread> next = new CompletableFuture<>();
    whenCarried(
        () -> {
          light.execute(() -> next.complete(Thread.currentThread()));
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        },
        () -> {});
    assertThat(next.join().getName()).startsWith("light");
  }

  @Test
  void whatACarriedTaskThrowsStopsTheNodeAndNotItsCarrier() {
    IllegalStateException bug = new IllegalStateException();
    whenCarried(
        () -> {
          throw bug;
        },
        () -> {});
    assertThat(broken).containsExactly(bug);
  }

  @Test
  void tasksFromManyCarriersAndTimersRunOneAtATimeAndInEachOnesOrder() throws Exception {
    int senders = 4;
    int each = 20_000;
    int[] next = new int[senders];
    int[] all = {0};
    CountDownLatch done = new CountDownLatch(senders * (each + each / 100));
    Runnable count =
        () -> {
          all[0]++;
          done.countDown();
        };
    for (int sender = 0; sender < senders; sender++) {
      int own = sender;
      Thread.ofPlatform()
          .start(
              () -> {
                for (int i = 0; i < each; i++) {
                  int number = i;
                  Runnable task =
                      () -> {
                        assertThat(next[own]++).isEqualTo(number);
                        count.run();
                      };
                  LightLoops.carry(() -> light.execute(task));
                  if (i % 100 == 0) {
                    light.after(i % 3, count);
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                  }
                }
              });
    }
    assertThat(done.await(30, SECONDS)).isTrue();
    assertThat(broken).isEmpty();
    assertThat(all[0]).isEqualTo(senders * (each + each / 100));
  }

  @Test
  void anEarlierTimerOvertakesAndACanceledOneNeverRuns() {
    List<String> ran = new ArrayList<>();
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    plain.after(600_000, () -> ran.add("far"));
    plain.execute(
        () -> {
          Loop.Timer[] doomed = new Loop.Timer[1];
          plain.after(0, () -> doomed[0].cancel());
          doomed[0] = plain.after(0, () -> ran.add("canceled when it was due"));
          plain.after(1, () -> ran.add("canceled early")).cancel();
          plain.after(5, () -> ran.add("near"));
          end.complete(true);
        });
    end.join();
    CompletableFuture<List<String>> seen = new CompletableFuture<>();
    plain.after(50, () -> seen.complete(List.copyOf(ran)));
    assertThat(seen.join()).containsExactly("near");
  }

  private static Thread runnerOf(Loop loop) {
    CompletableFuture<Thread> runner = new CompletableFuture<>();
    LightLoops.carry(() -> loop.execute(() -> runner.complete(Thread.currentThread())));
    return runner.join();
  }

  /** Tries until the loop is idle, so that this thread gets the task. */
  private void whenCarried(Runnable task, Runnable restOfWork) {
    Thread self = Thread.currentThread();
    while (true) {
      CompletableFuture<Boolean> carried = new CompletableFuture<>();
      List<Runnable> rest = new CopyOnWriteArrayList<>();
      LightLoops.carry(
          () -> {
            light.execute(
                () -> {
                  boolean here = Thread.currentThread() == self;
                  carried.complete(here);
                  if (here) {
                    rest.forEach(Runnable::run);
                    task.run();
                  }
                });
            rest.add(restOfWork);
          });
      if (carried.join()) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
  }
}
