package winnow.sim;

import static winnow.sim.Standstills.awaitNumberedRows;
import static winnow.sim.Standstills.noSeedStandsStill;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** A large cluster whose leader is its slowest node. Every read is checked. */
class SlowLeaderTest {
  @Test
  void aLeaderOnAStillSlowerCoreLeavesRowsReadableInTime() {
    noSeedStandsStill("the wait under a slow leader", SlowLeaderTest::waitUnderASlowLeader);
  }

  private static long waitUnderASlowLeader(long seed) {
    ScaleRun run = new ScaleRun(seed, 120, Map.of());
    run.limitCores(25);
    run.warmUp();
    run.world.consensus().leader().setSlowness(150);
    run.world.runFor(12_000);
    awaitNumberedRows(run);
    return run.toReadable.getMaxValue();
  }
}
