package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.base.host.Settings;
import winnow.cluster.raft.log.Voters;
import winnow.sim.SimHost;
import winnow.sim.World;

/** Member 1 leads, and every third member is of its zone. Member 2 probes. */
class ZoneProbeTest {
  private static final long WAIT_MILLIS = 400;
  private static final Voters VOTERS = Voters.of(IntStream.rangeClosed(1, 13).boxed().toList());

  private final World world = new World(1, Settings.DEFAULTS, (host, _) -> answer(host));
  private final ZoneProbe probe;
  private boolean leaderIsGivenUp;

  ZoneProbeTest() {
    world.addNodes(60).forEach(node -> node.host().patience().setLargeCluster(true));
    SimHost host = world.member(2).host();
    probe = new ZoneProbe(host, host.loop("voter"), 2);
  }

  private static void answer(SimHost host) {
    host.network()
        .serve(
            Ballots.AskRun.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(1L));
  }

  @Test
  void aZoneOfWhichNobodyAnswersIsLostUntilTheNewsIsOld() {
    probeWhilePaused(id -> id % 3 == 1, 10_000);

    assertThat(leaderIsGivenUp).isTrue();
    assertThat(probe.lostZone()).contains("z0");
    world.runFor(4 * WAIT_MILLIS);
    assertThat(probe.lostZone()).isEmpty();
  }

  @Test
  void aZoneThatHasLostOnlyItsVotersIsNotLost() {
    probeWhilePaused(id -> id % 3 == 1 && VOTERS.all().contains(id), 10_000);

    assertThat(leaderIsGivenUp).isTrue();
    assertThat(probe.lostZone()).isEmpty();
  }

  @Test
  void aLateAnswerStillCounts() {
    probeWhilePaused(id -> id % 3 == 1, 3 * WAIT_MILLIS);
    assertThat(probe.lostZone()).isPresent();

    world.runFor(WAIT_MILLIS + 50);
    assertThat(probe.lostZone()).isEmpty();
  }

  @Test
  void aLeaderThatIsSilentAloneCostsOneCallToEachVoter() {
    probeWhilePaused(List.of(1)::contains, 10_000);

    assertThat(leaderIsGivenUp).isFalse();
    assertThat(probe.lostZone()).isEmpty();
    assertThat(world.member(2).host().network().dials()).hasSize(VOTERS.all().size() - 1);
  }

  private void probeWhilePaused(IntPredicate paused, long millis) {
    IntStream.rangeClosed(1, 60).filter(paused).forEach(id -> world.member(id).pause(millis));
    probe.probe(
        world.consensus().state().cluster(), VOTERS, 1, WAIT_MILLIS, () -> leaderIsGivenUp = true);
    world.runFor(2 * WAIT_MILLIS);
  }
}
