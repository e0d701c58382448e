package winnow.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private final LinkedBlockingQueue<CompletableFuture<String>> started =
      new LinkedBlockingQueue<>();

  @Test
  void busyWritersShareAReadButNeverOneThatHasStarted() throws InterruptedException {
    try (ScheduledExecutorService timers = Executors.newSingleThreadScheduledExecutor()) {
      SharedReads<String> reads = new SharedReads<>(this::start, timers, 1);
      assertThat(reads.read()).isSameAs(started.remove());

      for (int commit = 0; commit < SharedReads.BUSY_COMMITS; commit++) {
        reads.commitBegan();
      }
      CompletableFuture<Boolean> gathered = new CompletableFuture<>();
      timers.execute(gathered::join);
      CompletableFuture<String> first = reads.read();
      CompletableFuture<String> second = reads.read();
      gathered.complete(true);
      CompletableFuture<String> underWay = started.take();
      CompletableFuture<String> late = reads.read();
      underWay.complete("old");
      started.take().complete("new");
      assertThat(first.join() + second.join() + late.join()).isEqualTo("oldoldnew");
    }
  }

  private CompletableFuture<String> start() {
    CompletableFuture<String> read = new CompletableFuture<>();
    started.add(read);
    return read;
  }
}
