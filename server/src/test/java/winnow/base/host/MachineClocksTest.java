package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MachineClocksTest {
  @Test
  @Timeout(120)
  void theKernelsClockGoesOnAndGainsNothing() throws InterruptedException {
    long startNanos = System.nanoTime();
    long start = KernelTicks.millis();

    while (KernelTicks.millis() - start < 4000) {
      Thread.sleep(50);
    }

    assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)).isGreaterThan(3000);
  }

  @Test
  void idleTimeIsTheMeanOfTheAllowedCoresWithoutWhatTheHostTook() {
    List<String> stat =
        List.of(
            "cpu  9 9 9 9 9 9 9 9",
            "cpu0 1 1 1 5000 1 1 1 1",
            "cpu1 1 1 1 100 20 1 1 7000",
            "cpu32 1 1 1 70 10 1 1 1",
            "ctxt 5");

    assertThat(IdleTime.millis(List.of("Cpus_allowed:\t1,00000002"), stat)).hasValue(1000);
    assertThat(IdleTime.millis(List.of(), stat)).isEmpty();
    assertThat(IdleTime.millis()).isPresent();
  }
}
