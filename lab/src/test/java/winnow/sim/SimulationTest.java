package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import winnow.lab.Simulate;

@Tag("alone")
class SimulationTest {
  private static final int SEEDS = 300;
  private static final int LARGE_SEEDS = 12;

  @Test
  void everyInvariantHoldsUnderEveryKindOfFault() {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    assertThat(Simulate.run(0, SEEDS, 0, Runtime.getRuntime().availableProcessors(), totals))
        .isEmpty();
    for (Nemesis.Fault fault : Nemesis.Fault.values()) {
      assertThat(totals).containsKey("fault " + fault);
    }
    assertThat(totals.get("write answered")).isGreaterThan(50L * SEEDS);
    assertThat(totals.get("scan answered")).isGreaterThan(10L * SEEDS);
  }

  @Test
  void everyInvariantHoldsWithGroupsRelaysAndTheGrid() {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    assertThat(Simulate.run(0, LARGE_SEEDS, 36, Runtime.getRuntime().availableProcessors(), totals))
        .isEmpty();
    assertThat(totals.get("write answered")).isGreaterThan(50L * LARGE_SEEDS);
  }

  @Test
  void everyInvariantHoldsWhileRowsExpire() {
    int threads = Runtime.getRuntime().availableProcessors();
    assertThat(
            Simulate.run(
                Simulation.FIRST_EXPIRING_SEED, 24, 0, threads, new ConcurrentSkipListMap<>()))
        .isEmpty();
  }

  @Test
  void everyInvariantHoldsWhileDaysCloseAndTheirKeysGo() {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    int threads = Runtime.getRuntime().availableProcessors();

    assertThat(Simulate.run(Simulation.FIRST_CLOSING_SEED, 24, 0, threads, totals)).isEmpty();
    assertThat(totals.get("closing write 23514")).isGreaterThan(100);
    assertThat(totals.get("stubs removed")).isGreaterThan(100);
  }

  @Test
  void projectionsEqualTheScanWhileTheirKeepersFail() {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    int threads = Runtime.getRuntime().availableProcessors();
    assertThat(Simulate.run(Simulation.FIRST_PROJECTING_SEED, 24, 0, threads, totals)).isEmpty();
    assertThat(totals.get("projection of WINNERS answered")).isGreaterThan(500);
    assertThat(totals.get("projection of LATEST answered")).isGreaterThan(300);
    assertThat(totals.get("keepers harmed")).isGreaterThan(50);
  }

  @Test
  void everyInvariantHoldsWhileSegmentsAreArchived() {
    int threads = Runtime.getRuntime().availableProcessors();
    assertThat(
            Simulate.run(
                Simulation.FIRST_ARCHIVING_SEED, 12, 0, threads, new ConcurrentSkipListMap<>()))
        .isEmpty();
  }
}
