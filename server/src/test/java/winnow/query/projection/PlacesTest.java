package winnow.query.projection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlacesTest {
  private final Places places = new Places(2, _ -> Runnable::run);
  private final List<String> started = new ArrayList<>();

  private CompletableFuture<Boolean> offer(String owner) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    var _ =
        places.run(
            owner,
            StopSignal.NEVER,
            () -> {
              started.add(owner);
              return end;
            });
    return end;
  }

  @Test
  void anOwnerWithNothingUnderWayPassesAQueueOfCostlyWork() {
    CompletableFuture<Boolean> first = offer("costly");
    var _ = offer("costly");
    var _ = offer("costly");
    CompletableFuture<Boolean> cheap = offer("cheap");
    CompletableFuture<Boolean> nextCheap = offer("cheap");
    assertThat(started).containsExactly("costly", "costly", "cheap");
    cheap.completeExceptionally(new IllegalStateException());
    nextCheap.complete(true);
    assertThat(started).containsExactly("costly", "costly", "cheap", "cheap");
    first.complete(true);
    assertThat(started).endsWith("cheap", "costly");
  }

  @Test
  void workThatIsStoppedLeavesTheQueueAtOnce() {
    CompletableFuture<Boolean> first = offer("costly");
    var _ = offer("costly");
    StopSignal stop = new StopSignal();
    CompletableFuture<Boolean> queued =
        places.run("costly", stop, () -> CompletableFuture.completedFuture(started.add("stopped")));
    stop.raise();
    assertThat(queued).isCompletedExceptionally();
    assertThat(places.isAwaited()).isFalse();
    first.complete(true);
    assertThat(started).doesNotContain("stopped");
  }
}
