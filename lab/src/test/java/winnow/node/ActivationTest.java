package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.sim.SimNode;
import winnow.sim.World;

class ActivationTest {
  private final World world =
      new World(
          1,
          new Settings(Map.of()),
          (host, ledger) ->
              Activation.start(host, ledger, DataPath.start(host, ledger).disk()::works));
  private final List<SimNode> founders = world.addNodes(4);

  @Test
  void aNewcomerRaisesFOnlyOnceItsDiskWorks() {
    SimNode newcomer = world.addNewcomer();
    newcomer.disk().setFreeBytes(0);
    world.runFor(5000);
    assertThat(cluster().tolerance()).as("before it starts").isEqualTo(1);

    newcomer.start();
    world.runFor(5000);
    assertThat(cluster().tolerance()).as("while its disk is full").isEqualTo(1);
    assertThat(world.consensus().state().keyMap().ranges())
        .noneMatch(range -> range.copies().contains(newcomer.id()));

    newcomer.crash();
    newcomer.disk().setFreeBytes(1L << 40);
    newcomer.start();
    world.runUntil(() -> cluster().tolerance() == 2, 10_000);
    assertThat(cluster().joining()).isEmpty();
  }

  @Test
  void aReplacementInheritsItsPredecessorsCount() {
    SimNode newcomer = world.addNewcomer();
    assertThat(withReplaced(newcomer).active()).hasSize(4);
    assertThat(withReplaced(founders.getLast()).active()).hasSize(4);
  }

  @Test
  void aLateActivationEndsNoDrain() {
    int id = world.addNewcomer().id();
    propose(new MemberCommand.SetPhase(id, Member.Phase.DRAINING));
    propose(new MemberCommand.Activate(id));
    assertThat(cluster().active()).hasSize(4);
  }

  private Cluster withReplaced(SimNode node) {
    Member.Place place = cluster().member(node.id()).place();
    return new MemberCommand.Join(99, place, true).apply(world.consensus().state()).cluster();
  }

  private void propose(MemberCommand command) {
    world.await(founders.getFirst().ledger().propose(command));
  }

  private Cluster cluster() {
    return world.consensus().state().cluster();
  }
}
