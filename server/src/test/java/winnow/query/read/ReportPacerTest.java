package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.base.host.Loop;
import winnow.base.host.Patience;

class ReportPacerTest {
  private long now;
  private final ArrayDeque<Runnable> timers = new ArrayDeque<>();
  private final Patience patience = new Patience(() -> now);
  private final List<Long> askedAtMillis = new ArrayList<>();

  /** Its timers must be set one at a time. */
  private final Loop loop =
      new Loop() {
        @Override
        public void execute(Runnable task) {
          task.run();
        }

        @Override
        public Timer after(long delayMillis, Runnable task) {
          timers.add(() -> now += delayMillis);
          timers.add(task);
          return () -> {};
        }
      };

  @Test
  void aStrainedClusterAsksOneHolderARoundAndStopsRestingWithTheStrain() {
    patience.setLargeCluster(true);
    patience.noteRound(1000);
    ReportPacer pacer = new ReportPacer(loop, patience);

    for (int holders : List.of(2, 100, 100, 100)) {
      pacer.admit(
          () -> {
            askedAtMillis.add(now);
            return holders;
          });
    }
    while (!timers.isEmpty()) {
      timers.remove().run();
    }

    assertThat(askedAtMillis).containsExactly(0L, 2000L, 3000L, 3000L);
  }
}
