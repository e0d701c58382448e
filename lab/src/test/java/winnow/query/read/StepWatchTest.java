package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.base.host.Settings;
import winnow.query.schedule.ReaderCores;
import winnow.sim.SimNode;
import winnow.sim.World;

class StepWatchTest {
  @Test
  void aThousandSlowScansAreNotRefused() {
    SimNode node = new World(1, Settings.DEFAULTS, (_, _) -> {}).addNodes(1).getFirst();
    Scheduler scans =
        new Scheduler(node.host(), "scan", new ReaderCores(node.host(), node.ledger()), () -> 1);
    assertThat(standsAsideAfterASecond(scans)).isTrue();

    KnownBug.shows(
        "too many slow scans",
        () -> {
          for (int scan = 1; scan < 1000; scan++) {
            var _ = standsAsideAfterASecond(scans);
          }
        });
  }

  private static boolean standsAsideAfterASecond(Scheduler scans) {
    return new StepWatch(scans, Read.CALL_TIMEOUT_MILLIS).takesTurns(1000);
  }
}
