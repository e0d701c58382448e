package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Test;
import winnow.lab.Simulate;

/** As much of the simulator as the quick check has time for. */
class FewSeedsTest {
  @Test
  void everyInvariantHolds() {
    assertThat(Simulate.run(5, 10, 0, 1, new ConcurrentSkipListMap<>())).isEmpty();
  }

  @Test
  void aSeedRepeatsExactly() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(new Simulation(seed).run()).isEqualTo(new Simulation(seed).run());
    }
  }
}
