package winnow.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Probes the ports of the other test JVMs too. */
@Tag("alone")
class FreePortsTest {
  @ParameterizedTest
  @CsvSource({"01, 15000, 19000", "02, 19000, 23000", "04, 27000, 31000", ", 15000, 31000"})
  void everyPortOfAClusterLiesInTheRangeOfItsJvm(String fork, int first, int end) {
    FreePorts ports = new FreePorts(fork);
    for (int cluster = 0; cluster < 200; cluster++) {
      int base = ports.take(11);
      assertThat(base).isGreaterThanOrEqualTo(first);
      assertThat(base + 3 * ProcessCluster.PORT_STRIDE + 10).isLessThan(end);
    }
  }

  @Test
  void theNextClustersLeaveAStoppedOneItsPorts() {
    FreePorts ports = new FreePorts("01");
    assertThat(IntStream.range(0, 20).flatMap(_ -> threeFrom(ports.take(3))))
        .doesNotHaveDuplicates();
  }

  @Test
  void noJvmGetsEphemeralPorts() {
    assertThatThrownBy(() -> new FreePorts("05")).hasMessageContaining("4 test JVMs");
  }

  private static IntStream threeFrom(int base) {
    return IntStream.range(base, base + 3);
  }
}
