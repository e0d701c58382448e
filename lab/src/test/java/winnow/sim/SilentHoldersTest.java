package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Cluster;

/** A large cluster's writers leave silent holders long before its leader marks them down. */
class SilentHoldersTest {
  private static final long MARKED_AFTER_MILLIS = 7_500;

  private final ScaleRun run = new ScaleRun(1, 40, Map.of());
  private final Cluster cluster = run.state().cluster();

  @Test
  void twoOfAGroupCostOneWait() {
    assertThat(longestWaitWithout(cluster.seats().groups().getLast().subList(0, 2)))
        .isLessThan(3_000);
  }

  private long longestWaitWithout(List<Integer> silent) {
    List<SimNode> nodes = silent.stream().map(run.world::member).toList();
    run.world.consensus().setSilenceMillis(MARKED_AFTER_MILLIS);
    run.keepOff(nodes);
    run.warmUp();
    nodes.forEach(run.world.wires()::isolate);
    run.world.runFor(MARKED_AFTER_MILLIS + 2_000);
    assertThat(run.failedWrites).isZero();
    return run.toAcknowledge.getMaxValue();
  }
}
