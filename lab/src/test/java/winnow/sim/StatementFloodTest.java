package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.sim.Standstills.awaitNumberedRows;
import static winnow.sim.Standstills.noSeedStandsStill;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;

/** A large cluster that is sent more than it can judge. Every read is checked. */
class StatementFloodTest {
  @Test
  void aFloodOfLargeStatementsLeavesRowsReadableInTime() {
    noSeedStandsStill("the wait in a flood", StatementFloodTest::longestWaitInAFlood);
  }

  /** For the watermark to move, or for an acknowledged row to be readable. */
  private static long longestWaitInAFlood(long seed) {
    ScaleRun run = new ScaleRun(seed, 45, Map.of("sim.memoryBytes", String.valueOf(80 << 20)));
    run.limitCores(15);
    run.warmUp();
    assertThat(run.state().watermark()).as("the watermark before the flood").isPositive();
    List<CompletableFuture<Long>> flood = new ArrayList<>();
    for (int feed = 0; feed < 200; feed++) {
      long[] keys = new SplittableRandom(1_000 + feed).longs(16_000).toArray();
      Services writer = run.servicesOf(run.world.nodes().get(feed % 45));
      flood.add(writer.ingest().write(1_000 + feed, run.table(), Batch.of(LongColumn.of(keys))));
    }
    for (int second = 0; second < 20 && run.standstillMillis < 5_000; second++) {
      run.world.runFor(1_000);
    }
    awaitNumberedRows(run);
    assertThat(flood).as("refusals").noneMatch(CompletableFuture::isCompletedExceptionally);
    return Math.max(run.standstillMillis, run.toReadable.getMaxValue());
  }
}
