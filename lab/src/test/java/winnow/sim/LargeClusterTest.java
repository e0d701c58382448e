package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Seats;
import winnow.cluster.overlay.Seating;

/** Clusters that are large enough for the grid and for groups of holders. Every read is checked. */
class LargeClusterTest {
  private static final int NODES = 50;

  @Test
  void lookUpsOpenNoLinksAndHeavyFeedsAreSpreadOverTheGroups() {
    ScaleRun run = new ScaleRun(1, NODES, Map.of());
    run.warmUp();
    run.world.runFor(25_000);
    assertThat(run.lookUps.getTotalCount()).isGreaterThan(700);
    assertThat(run.dials().elementSet())
        .contains("winnow.cluster.overlay.LinkKeeper$Knock")
        .noneMatch(kind -> kind.matches("winnow.(verdict.shard|query|cluster.ledger.Overlay).*"));

    assertThat(run.failedReads).isZero();
    // The first group's writers take a third of the rows, or over three times the mean.
    assertThat(run.fullestOverMean()).isLessThan(2.4);
    assertThat(run.holderSets()).isLessThanOrEqualTo(NODES / 5);
  }

  @Test
  void aPausedCornerShardOrHolderHardlyDelaysAReader() {
    ScaleRun run = new ScaleRun(2, NODES, Map.of());
    run.warmUp();
    for (int i = 0; i < 8; i++) {
      run.world.after(run.world.random().nextInt(100), () -> pauseAnyButTheLeader(run));
      run.world.runFor(2_000);
    }
    assertThat(run.failedReads).isZero();
    assertThat(run.lookUps.getValueAtPercentile(99)).isLessThan(50);
    assertThat(run.reports.getValueAtPercentile(99)).isLessThan(900);
  }

  @Test
  void readsGoOnWhileTheLeaderAndThreeMoreAreKilled() {
    ScaleRun run = new ScaleRun(3, NODES, Map.of());
    run.warmUp();
    run.run(12, 0, 4);
    assertThat(run.failedReads).isZero();
    assertThat(run.lookUps.getMaxValue()).isLessThan(100);
    assertThat(run.reports.getMaxValue()).isLessThan(500);
  }

  @Test
  void aNodeThatItsCornersCannotReachIsAskedStraight() {
    ScaleRun run = new ScaleRun(4, NODES, Map.of());
    run.warmUp();
    run.world.runFor(1_000);
    List<SimNode> nodes = run.world.nodes();
    SimNode reader = nodes.getFirst();
    // Its row of the grid reaches only itself and the reader.
    for (SimNode corner : nodes.subList(1, 8)) {
      nodes.subList(8, NODES).forEach(other -> run.world.wires().cut(corner, other));
    }
    for (int i = 0; i < 20; i++) {
      long key = run.anyReadableKey();
      var found = new ScaleReaders(run.table()).lookUp(run.servicesOf(reader), run.state(), key);
      assertThat(run.world.await(found)).contains(key);
    }
  }

  /** A large cluster's leader takes up to 8 s to mark a silent node down. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
  void fourPausedNodesOfOneGroupHoldTheWatermarkOnlyBriefly(long seed) {
    ScaleRun run = withFourOfAGroupPaused(seed);
    assertThat(run.toReadable.getMaxValue()).as("the wait until readable").isLessThan(5_000);
    assertThat(run.standstillMillis).isLessThan(2_000);
  }

  private static ScaleRun withFourOfAGroupPaused(long seed) {
    ScaleRun run = new ScaleRun(seed, 40, Map.of());
    run.world.consensus().setSilenceMillis(7_500);
    run.warmUp();
    List<Integer> paused = run.state().cluster().seats().groups().getLast().subList(0, 4);
    run.world.nodes().stream()
        .filter(node -> paused.contains(node.id()))
        .forEach(node -> node.pause(15_000));
    run.world.runFor(10_000);
    return run;
  }

  @Test
  void aLostAndReturningZoneDelaysNoAcknowledgementForLong() {
    ScaleRun run = new ScaleRun(1, 40, Map.of());
    run.world.consensus().setSilenceMillis(1_500);
    run.limitCores(1);
    String lost = run.state().cluster().active().getFirst().place().zone();
    List<SimNode> zone =
        run.state().cluster().active().stream()
            .filter(member -> member.place().zone().equals(lost))
            .map(member -> run.world.member(member.id()))
            .toList();
    run.keepOff(zone);
    run.warmUp();
    zone.forEach(run.world.wires()::isolate);
    run.world.runFor(8_000);
    assertThat(run.toAcknowledge.getMaxValue()).isLessThan(4_000);

    run.toAcknowledge.reset();
    run.world.wires().heal();
    run.world.runFor(300);
    assertThat(zone).allMatch(node -> run.state().cluster().isRestarting(node.id()));
    run.world.runFor(5_000);
    assertThat(run.state().cluster().active()).noneMatch(Member::restarting);
    assertThat(run.toAcknowledge.getMaxValue()).isLessThan(1_000);
    assertThat(run.failedWrites).isZero();
  }

  /** Keys that were handed to it as a corner have to go again, to a column that it has left. */
  @Test
  void aRoundThatIsLateWhileAMemberIsReplacedWaitsOnlyBriefly() {
    ScaleRun run = new ScaleRun(1, 40, Map.of());
    run.world.consensus().setSilenceMillis(100);
    List<SimNode> lost =
        run.state().cluster().seats().groups().subList(2, 6).stream()
            .map(group -> run.world.member(group.getFirst()))
            .toList();
    run.keepOff(lost);
    run.warmUp();
    for (SimNode node : lost) {
      int row = Seating.of(run.state().cluster()).rowOf(node.id());
      run.world.runUntil(() -> run.state().order().nextRound() % 5 == row, 1_000);
      node.kill();
      run.world.runFor(250);
      node.wipe();
      node.start();
      run.world.runFor(4_000);
    }
    assertThat(run.standstillMillis).isLessThan(1_500);
  }

  /** They are of four rows and four columns, so most senders meet one. */
  @Test
  void pausedCornersOfSeveralRowsCostOneWaitTogether() {
    ScaleRun run = new ScaleRun(2, 40, Map.of());
    run.world.consensus().setSilenceMillis(7_500);
    run.warmUp();
    Seating seating = Seating.of(run.state().cluster());
    for (int line = 1; line <= 4; line++) {
      run.world.member(seating.at(line, line)).pause(15_000);
    }
    run.world.runFor(6_000);
    assertThat(run.standstillMillis).isLessThan(2_000);
    assertThat(run.toReadable.getMaxValue()).isLessThan(2_500);
  }

  @Test
  void aLargeAppendLeavesItsWriterOnceAndOutlastsAPausedHolder() {
    ScaleRun run = new ScaleRun(7, NODES, Map.of());
    SimNode writer = run.world.nodes().get(20);
    long bytesBefore = writer.host().network().bytes();
    int rows = 50_000;
    assertThat(run.world.await(writeLarge(run, writer, rows))).isEqualTo(rows);
    // Its own copy counts twice, as sent and as received. Sending to each holder would make six.
    assertThat(writer.host().network().bytes() - bytesBefore).isBetween(8L * rows, 4 * 8L * rows);

    Seats seats = run.state().cluster().seats();
    List<Integer> group = seats.groups().get(seats.groupOf(writer.id()));
    run.world.nodes().stream()
        .filter(node -> node != writer && group.contains(node.id()))
        .findFirst()
        .orElseThrow()
        .pause(20_000);
    long startMillis = run.world.nowMillis();
    assertThat(run.world.await(writeLarge(run, writer, rows))).isEqualTo(2L * rows);
    assertThat(run.world.nowMillis() - startMillis).isLessThan(15_000);
  }

  private static CompletableFuture<Long> writeLarge(ScaleRun run, SimNode writer, int rows) {
    Batch keys = Batch.of(LongColumn.of(run.world.random().longs(rows).toArray()));
    return run.servicesOf(writer).ingest().write(0, run.table(), keys);
  }

  private static void pauseAnyButTheLeader(ScaleRun run) {
    run.world.nodes().get(1 + run.world.random().nextInt(NODES - 1)).pause(1_500);
  }
}
