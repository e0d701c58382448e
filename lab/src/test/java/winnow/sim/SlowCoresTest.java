package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.sim.Standstills.noSeedStandsStill;

import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.LedgerState;

/** Large clusters whose nodes are all short of processor time. Every read is checked. */
class SlowCoresTest {
  @Test
  void nodesThatAreShortOfProcessorTimeDelayWritesAndMakeNoMoreWork() {
    ScaleRun run = new ScaleRun(5, 120, Map.of());
    int dialed = run.dials().size();
    run.limitCores(12);
    run.warmUp();
    run.world.runFor(10_000);
    assertThat(run.standstillMillis).isLessThan(3_000);
    assertThat(run.toReadable.getMaxValue()).isLessThan(5_000);
    assertThat(run.failedWrites + run.failedReads).isZero();
    assertThat(run.holderSets()).isLessThanOrEqualTo(120 / 5);
    assertThat(run.dials().size() - dialed).isLessThan(3 * 120);
  }

  @Test
  void nodesThatAreFarShortOfProcessorTimeKeepTheWatermarkMoving() {
    noSeedStandsStill("the standstill on slow cores", SlowCoresTest::standstillOnSlowCores);
  }

  private static long standstillOnSlowCores(long seed) {
    ScaleRun run = new ScaleRun(seed, 120, Map.of());
    run.limitCores(25);
    run.warmUp();
    for (int second = 0; second < 30 && run.standstillMillis < 5_000; second++) {
      run.world.runFor(1_000);
    }
    return run.standstillMillis;
  }

  @Test
  void aReaderOfTheNewestRowsKeepsUpOnNodesThatAreFarShortOfProcessorTime() {
    ScaleRun run = new ScaleRun(5, 40, Map.of());
    run.limitCores(14);
    run.warmUp();
    Services reader = run.servicesOf(run.world.nodes().get(20));
    long longestMillis = 0;
    long seen = run.state().watermark();
    for (long end = run.world.nowMillis() + 20_000;
        run.world.nowMillis() < end && longestMillis < 5_000; ) {
      run.world.runFor(400);
      LedgerState state = run.state();
      long askedMillis = run.world.nowMillis();
      assertThat(run.world.await(new ScaleReaders(run.table()).count(reader, state, seen)))
          .isEqualTo(state.watermark() - seen);
      seen = state.watermark();
      longestMillis = Math.max(longestMillis, run.world.nowMillis() - askedMillis);
    }
    assertThat(longestMillis).as("the longest read of new rows").isLessThan(5_000);
  }
}
