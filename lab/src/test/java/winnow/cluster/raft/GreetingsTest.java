package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.overlay.Routes;
import winnow.cluster.raft.log.Lineage;
import winnow.cluster.raft.membership.Hello;
import winnow.cluster.raft.membership.NodeIdentity;
import winnow.cluster.raft.membership.Roster;
import winnow.sim.SimNode;
import winnow.sim.World;

/** What the voters have to answer while no node knows a leader, as after all were killed. */
class GreetingsTest {
  private static final int SECONDS = 10;
  private static final List<Integer> VOTERS = List.of(1, 2, 3, 4, 5);

  private final World world = new World(1, Settings.DEFAULTS, (_, _) -> {});
  private final Multiset<Integer> answered = HashMultiset.create();

  @Test
  void aLargeClustersVotersShareOneGreetingFromEachNodeInFiveSeconds() {
    int nodes = 60;
    waitForALeader(nodes, false);

    assertThat(answered).hasSize(nodes * SECONDS / 5);
    assertThat(answered.elementSet()).containsExactlyInAnyOrderElementsOf(VOTERS);
  }

  @Test
  void aSmallClustersNodesGreetEveryVoterEachSecond() {
    waitForALeader(5, false);

    assertThat(VOTERS).allMatch(voter -> answered.count(voter) == 4 * SECONDS);
  }

  @Test
  void soDoThoseOfALargeOneThatHaveMoved() {
    waitForALeader(40, true);

    assertThat(VOTERS).allMatch(voter -> answered.count(voter) == 39 * SECONDS);
  }

  private void waitForALeader(int nodes, boolean haveMoved) {
    world.addNodes(nodes);
    world.consensus().commit(new MemberCommand.SetVoters(VOTERS));
    Cluster cluster = world.consensus().state().cluster();
    for (SimNode node : world.nodes()) {
      Host host = node.host();
      var member = cluster.member(node.id());
      var papers = new NodeIdentity(member.identity(), node.id(), 1, cluster, Lineage.Tip.NONE);
      Roster roster = new Roster(papers, member.place().link(), null);
      host.patience().setLargeCluster(nodes > Routes.SMALL_MEMBERS);
      host.network()
          .serve(
              Hello.class,
              Runnable::run,
              (from, _) -> {
                answered.add(node.id());
                return CompletableFuture.completedFuture(roster.welcome(from));
              });
      greet(host, roster, new Hello(true, false, member.identity(), member.place()), haveMoved);
    }
    world.runFor(SECONDS * 1000 - 100);
  }

  private void greet(Host host, Roster roster, Hello hello, boolean hasMoved) {
    long gapMillis = MemberAdmission.greetWhileWaiting(host, roster, hello, List.of(), hasMoved);
    world.after(gapMillis, () -> greet(host, roster, hello, hasMoved));
  }
}
