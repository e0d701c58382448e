package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.sim.Standstills.noSeedStandsStill;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** Large clusters that lose messages, or a zone with its messages. Every read is checked. */
class LostMessagesTest {
  private static final int NODES = 50;

  @Test
  void oneLossAfterAnotherDoesNotLengthenTheWaitForTheNext() {
    ScaleRun run = afterLosses(6);
    assertThat(run.standstillMillis).isLessThan(12_000);
    noSeedStandsStill("the standstill after lost keys", seed -> afterLosses(seed).standstillMillis);
    run.world.wires().setMischief(0);
    run.world.runFor(10_000);
    run.standstillMillis = 0;
    run.world.runFor(2_000);
    assertThat(run.standstillMillis).isLessThan(1_000);
  }

  private static ScaleRun afterLosses(long seed) {
    ScaleRun run = new ScaleRun(seed, NODES, Map.of());
    run.warmUp();
    run.world.wires().setMischief(0.02);
    run.world.runFor(30_000);
    return run;
  }

  /**
   * At this wait, which slow rounds bring about, keys are sent again long after the zone is down.
   */
  @Test
  void keysThatWereLostWithAZoneAreSentAgainOnceItIsMarkedDown() {
    ScaleRun run = new ScaleRun(8, NODES, Map.of("judge.overdueMillis", "900"));
    run.warmUp();
    SimNode leader = run.world.consensus().leader();
    String zone = run.state().cluster().member(leader.id()).place().zone();
    run.world.nodes().stream()
        .filter(node -> run.state().cluster().member(node.id()).place().zone().equals(zone))
        .forEach(run.world.wires()::isolate);
    run.world.runFor(8_000);
    assertThat(run.standstillMillis).isLessThan(3_000);
  }
}
