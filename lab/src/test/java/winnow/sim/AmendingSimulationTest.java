package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.Simulate;

@Tag("alone")
class AmendingSimulationTest {
  @ParameterizedTest
  @CsvSource({"0, 60, 0", "1000000, 10, 0", "0, 3, 36"})
  void theHighestVersionsShowUnderEveryKindOfFault(long kind, int seeds, int nodes) {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    int threads = Runtime.getRuntime().availableProcessors();

    assertThat(Simulate.run(kind + Simulation.FIRST_AMENDING_SEED, seeds, nodes, threads, totals))
        .isEmpty();
    assertThat(totals.get("amending write answered")).isGreaterThan(30L * seeds);
    assertThat(totals.get("latest scan answered")).isGreaterThan(20L * seeds);
  }
}
