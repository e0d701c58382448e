package winnow.cluster.raft.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.raft.Clusters;
import winnow.cluster.raft.log.Lineage;

class RosterTest {
  private final Cluster cluster = Clusters.inZones("aaa").cluster();
  private final Roster first = roster(1);
  private final Roster second = roster(2);

  @ParameterizedTest
  @ValueSource(strings = {"later", "link-2"})
  void anotherNodesWordGivesNoPlaceBackToAnEarlierProcess(String latest) {
    move(first, "earlier");
    move(second, "earlier");
    move(second, latest);

    second.learn(first.welcome(2));

    assertThat(second.admits(3, new AddressClaim.Caller("earlier", -1))).isFalse();
    assertThat(second.addressOf(3)).contains(latest);
  }

  @Test
  void aNodeThatHasNotHeardFromAMemberLearnsOfItsMoveFromAnother() {
    move(first, "elsewhere");

    second.learn(first.welcome(2));

    assertThat(second.addressOf(3)).contains("elsewhere");
  }

  private Roster roster(int member) {
    var papers = new NodeIdentity(member, member, 5, cluster, Lineage.Tip.NONE);
    return new Roster(papers, "link-" + (member - 1), null);
  }

  private static void move(Roster roster, String link) {
    assertThat(roster.move(3, roster.addressOf(3), link)).isTrue();
  }
}
