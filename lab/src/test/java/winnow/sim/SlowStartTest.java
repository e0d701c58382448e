package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;

/** How much a writer of a large cluster sends before its holders have answered. */
class SlowStartTest {
  private static final int LARGE_ROWS = 15_000;

  private final ScaleRun run = new ScaleRun(1, 40, Map.of());
  private final SimNode writer = run.world.nodes().get(20);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aFirstLargeStatementLeavesInPartsAndThoseOfASteadyFeedAtOnce() {
    long firstBytes = bytesBeforeAnyAnswer();
    for (int statement = 0; statement < 10; statement++) {
      run.world.await(write(10_000));
    }
    assertThat(bytesBeforeAnyAnswer()).isGreaterThan(2 * firstBytes);
  }

  private long bytesBeforeAnyAnswer() {
    // This opens the extent.
    run.world.await(write(1));
    run.world.nodes().stream().filter(node -> node != writer).forEach(node -> node.pause(100));
    long before = writer.host().network().bytes();
    CompletableFuture<Long> large = write(LARGE_ROWS);
    run.world.runFor(90);
    long bytes = writer.host().network().bytes() - before;
    assertThat(run.world.await(large)).isEqualTo(run.state().watermark());
    return bytes;
  }

  private CompletableFuture<Long> write(int rows) {
    return run.servicesOf(writer)
        .ingest()
        .write(1, run.table(), Batch.of(LongColumn.of(random.longs(rows).toArray())));
  }
}
