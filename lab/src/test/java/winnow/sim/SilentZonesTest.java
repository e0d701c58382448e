package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.host.Network;
import winnow.cluster.ledger.Cluster;
import winnow.verdict.round.Sequencer;

/** The nodes of a large cluster go round a silent zone long before its leader marks that down. */
class SilentZonesTest {
  private static final long MARKED_AFTER_MILLIS = 7_500;

  private final ScaleRun run = new ScaleRun(1, 40, Map.of());
  private final List<SimNode> zone;
  private final List<SimNode> others;

  SilentZonesTest() {
    Cluster cluster = run.state().cluster();
    String name = cluster.active().get(1).place().zone();
    zone =
        cluster.active().stream()
            .filter(member -> member.place().zone().equals(name))
            .map(member -> run.world.member(member.id()))
            .toList();
    others = run.world.nodes().stream().filter(node -> !zone.contains(node)).toList();
    run.world.consensus().setSilenceMillis(MARKED_AFTER_MILLIS);
    run.keepOff(zone);
    run.warmUp();
  }

  @Test
  void feedsGoOnMeanwhileAndItIsTrustedAgainOnceItAnswers() {
    zone.forEach(run.world.wires()::isolate);
    run.world.runFor(3_000);
    assertThat(others).allMatch(this::suspectsTheZone);

    run.world.wires().heal();
    run.world.runFor(1_000);
    assertThat(others).noneMatch(this::suspectsTheZone);
    assertThat(run.state().cluster().missing()).isEmpty();
    assertThat(run.toAcknowledge.getMaxValue()).isLessThan(2_500);
    assertThat(run.failedWrites).isZero();
  }

  @Test
  void callsToItFailOnceItIsFoundSilent() {
    zone.forEach(run.world.wires()::isolate);
    Network caller = networkOf(others.getFirst());
    var calls =
        zone.stream()
            .map(node -> caller.call(node.id(), new Sequencer.AskHoldup(), 60_000))
            .toList();

    run.world.runFor(2_500);

    assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aZoneThatIsFarAwayIsNotSilent() {
    zone.forEach(node -> node.setLinkMillis(150));
    for (int look = 0; look < 60; look++) {
      others.forEach(node -> networkOf(node).doubt(zone.getFirst().id()));
      run.world.runFor(50);
      assertThat(others).noneMatch(this::suspectsTheZone);
    }
  }

  private boolean suspectsTheZone(SimNode node) {
    return zone.stream().allMatch(lost -> networkOf(node).suspects(lost.id()));
  }

  private Network networkOf(SimNode node) {
    return run.servicesOf(node).data().host().network();
  }
}
