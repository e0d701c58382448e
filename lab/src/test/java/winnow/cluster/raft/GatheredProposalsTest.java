package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.relay.EntryRelay;
import winnow.cluster.raft.relay.Proposer;
import winnow.sim.World;

/** In how many commits a leader appends the proposals that reach it. */
class GatheredProposalsTest {
  private final World world = new World(1, Settings.DEFAULTS, (_, _) -> {});
  private final List<Integer> batches = new ArrayList<>();

  @Test
  void aLargeClustersLeaderAppendsAStreamOfThemInFewBatches() {
    lead(200);
    forward(100);
    world.runFor(100);

    assertThat(batches).hasSizeLessThan(15).startsWith(1);
    assertThat(batches.stream().mapToInt(Integer::intValue).sum()).isEqualTo(100);
  }

  @Test
  void itsOwnGoesAtOnceAndTakesThemAlong() {
    Proposer leader = lead(200);
    forward(4);
    var _ = leader.propose(new OrderCommand.Fence(0));
    world.runFor(5);

    assertThat(batches).containsExactly(1, 4);
  }

  @Test
  void aSmallClustersLeaderHoldsNone() {
    lead(32);
    forward(20);
    world.runFor(100);

    assertThat(batches).hasSize(20);
  }

  private Proposer lead(int nodes) {
    world.addNodes(nodes);
    Host host = world.member(1).host();
    Proposer leader = new Proposer(host, host.loop("ledger"), 1, all -> batches.add(all.size()));
    leader.reroute(new EntryRelay.Route(1, 1, 1));
    leader.settle(
        new Image(world.consensus().state(), Image.EMPTY.lineage(), TreePMap.empty(), List.of()));
    return leader;
  }

  private void forward(int proposals) {
    for (int i = 0; i < proposals; i++) {
      world
          .member(2)
          .host()
          .network()
          .send(1, new Proposer.Forward(new byte[1], 1, Long.MAX_VALUE));
      world.runFor(5);
    }
  }
}
