package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.TestPorts;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Release;
import winnow.cluster.ledger.ReleaseCommand.Announce;
import winnow.cluster.ledger.ReleaseCommand.FinalizeUpgrade;
import winnow.cluster.raft.log.History;
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.log.Leadership;
import winnow.cluster.raft.log.LedgerEntry;
import winnow.cluster.raft.log.Lineage;
import winnow.cluster.raft.log.Proposal;
import winnow.cluster.raft.membership.Hello;

class FinalizeUpgradeTest {
  private static final Release NEXT = new Release("next", Release.OWN.level() + 1);
  private static final Command FROM_OLD_NODE = new FinalizeUpgrade(Release.OWN.level());

  private LedgerState state = Clusters.inZones("aaa");

  @Test
  void theLevelRisesOnlyWhenAskedAndOnceEveryMemberHasTheRelease() {
    assertRefused(new FinalizeUpgrade(NEXT.level()), "[1, 2, 3]");
    run(NEXT, 1, 2);
    state = new MemberCommand.SetUp(3, false).apply(state);
    assertRefused(FROM_OLD_NODE, "[3]");
    run(NEXT, 3);
    run(Release.OWN, 2);
    assertRefused(FROM_OLD_NODE, "[2]");
    run(NEXT, 2);
    assertThat(state.releases().level()).isEqualTo(Release.OWN.level());

    state = FROM_OLD_NODE.apply(state);
    assertThat(state.releases().level()).isEqualTo(NEXT.level());
    run(Release.OWN, 1, 2, 3);
    assertThat(FROM_OLD_NODE.apply(state).releases().level()).isEqualTo(NEXT.level());
  }

  @Test
  void aRetiredMemberIsNotWaitedFor() {
    run(NEXT, 1, 2);
    state = new MemberCommand.SetPhase(3, Member.Phase.RETIRED).apply(state);
    assertThat(FROM_OLD_NODE.apply(state).releases().level()).isEqualTo(NEXT.level());
  }

  @Test
  void aNodeNeverShowsAStateAboveItsLevelFromAnEntryOrASnapshot() {
    run(NEXT, 1, 2, 3);
    History history = new History(1000, _ -> {});
    history.install(image(state.at(10)));
    Leadership leadership = new Leadership(11, 1, Lineage.Tip.NONE);
    byte[] entry = LedgerEntry.seal(leadership, new Proposal.Decree(FROM_OLD_NODE).encode());

    assertThatThrownBy(() -> history.offer(new LedgerEntry(1, 11, entry)))
        .hasMessageContaining("has been upgraded to level " + NEXT.level());
    assertThatThrownBy(() -> history.install(image(FROM_OLD_NODE.apply(state.at(20)))))
        .hasMessageContaining("has been upgraded to level " + NEXT.level());
    assertThat(history.index()).isEqualTo(10);
  }

  @Test
  void anEmptyNodeOfAnEarlierLevelBecomesNoMember(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      var hello = new Hello(false, false, 7, TestNode.place(TestPorts.freeAddress(), ""), 0);

      assertThatThrownBy(() -> cluster.node(1).call(cluster.node(0), hello))
          .hasMessageContaining("has been upgraded to level " + Release.OWN.level());
      assertThat(cluster.node(0).knownMembers()).isEqualTo(2);
    }
  }

  private static Image image(LedgerState state) {
    Image empty = Image.EMPTY;
    Image image = new Image(state, empty.lineage(), empty.sessions(), empty.witnesses());
    return Codec.decode(Image.class, Codec.encode(Image.class, image));
  }

  private void run(Release release, int... members) {
    for (int member : members) {
      state = new Announce(member, release).apply(state);
    }
  }

  private void assertRefused(Command command, String behind) {
    assertThatThrownBy(() -> command.apply(state)).hasMessageContaining(behind);
  }
}
