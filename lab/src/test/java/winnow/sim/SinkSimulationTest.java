package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Test;
import winnow.lab.Simulate;

class SinkSimulationTest {
  private static final int SEEDS = 6;

  @Test
  void eachWinnerIsWrittenOnceWhileWritersLeadersAndTargetsFail() {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    int threads = Runtime.getRuntime().availableProcessors();

    assertThat(Simulate.run(Simulation.FIRST_SINKING_SEED, SEEDS, 0, threads, totals)).isEmpty();
    assertThat(totals)
        .containsKeys("sinks: writers paused", "store LOSES_ANSWER", "store COMES_LATE");
    assertThat(totals.get("sinks: snapshots read")).isGreaterThan(3L * SEEDS);
    assertThat(totals.get("sinks: topic commits")).isGreaterThan(5L * SEEDS);
  }
}
