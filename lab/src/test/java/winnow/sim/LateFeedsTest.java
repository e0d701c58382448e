package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.cluster.ledger.Cluster;

/** A large cluster whose cores hold the main job, with little to spare. All times are simulated. */
class LateFeedsTest {
  private static final long PROMISED_MILLIS = 5_000;
  private static final long EVENT_MILLIS = 8_000;

  private ScaleRun run;

  @Test
  void feedsKeepUpInABurst() {
    run = new ScaleRun(1, 40, Map.of());
    holdTheMainJob();

    run.burst(EVENT_MILLIS);

    showsLateFeeds();
  }

  @Test
  void feedsKeepUpWhileTheLeadersZoneIsCutOff() {
    assertThat(longestWaitWithoutTheLeadersZone(1)).isLessThan(PROMISED_MILLIS);
  }

  /** A seed's wait is that of its slowest machine, and moves by a second with any change. */
  @Test
  void theyHaveTimeToSpareWhicheverMachinesAreSlow() {
    var waits =
        LongStream.rangeClosed(2, 9)
            .map(this::longestWaitWithoutTheLeadersZone)
            .summaryStatistics();

    assertThat(waits.getAverage()).as(waits.toString()).isLessThan(4_500);
  }

  private long longestWaitWithoutTheLeadersZone(long seed) {
    run = new ScaleRun(seed, 40, Map.of());
    Cluster cluster = run.state().cluster();
    String lost = cluster.member(run.world.consensus().leader().id()).place().zone();
    List<SimNode> zone =
        cluster.active().stream()
            .filter(member -> member.place().zone().equals(lost))
            .map(member -> run.world.member(member.id()))
            .toList();
    run.keepOff(zone);
    run.world.consensus().setSilenceMillis(2_000);
    holdTheMainJob();

    zone.forEach(run.world.wires()::isolate);
    run.world.runFor(EVENT_MILLIS);

    run.world.runFor(PROMISED_MILLIS);
    return run.toAcknowledge.getMaxValue();
  }

  private void holdTheMainJob() {
    run.warmUp();
    run.limitCores(10);
    run.world.runFor(PROMISED_MILLIS);
    assertThat(run.toAcknowledge.getMaxValue()).isBetween(1L, PROMISED_MILLIS);
  }

  private void showsLateFeeds() {
    run.world.runFor(PROMISED_MILLIS);
    String bug = "the longest wait for an acknowledgement";
    KnownBug.shows(
        bug, () -> assertThat(run.toAcknowledge.getMaxValue()).as(bug).isLessThan(PROMISED_MILLIS));
  }
}
