package winnow.cluster.raft.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.raft.Clusters;

class UpstreamTest {
  private static final int SELF = 9;
  private static final int RELAY = 5;

  private final Upstream upstream = new Upstream(SELF, _ -> false, new Patience(() -> 0));

  private void hear(long count, Integer... path) {
    upstream.hear(new Pulse(1, 1, count), List.of(path), RELAY, count * Pulse.BEAT_MILLIS);
  }

  @Test
  void aSilentRelayIsLeftAndTakenBack() {
    hear(0, 1, RELAY);
    hear(1, 1, 2);
    assertThat(upstream.parent()).isEqualTo(RELAY);
    hear(4, 1, 2);
    assertThat(upstream.path()).containsExactly(1, 2, SELF);
    hear(5, 1, RELAY);

    assertThat(upstream.parent()).isEqualTo(RELAY);
  }

  @Test
  void aRelayThatEchoesThisNodeOrLagsIsNotFollowed() {
    hear(10, 1, 2);
    hear(10, 1, 2, SELF, RELAY);
    upstream.hear(new Pulse(1, 1, 2), List.of(1, RELAY), RELAY, 10 * Pulse.BEAT_MILLIS);

    assertThat(upstream.parent()).isEqualTo(2);
  }

  @Test
  void aLeaderWithoutPulsesIsForgotten() {
    hear(0, 1);
    upstream.hear(new Pulse(1, 1, 0), List.of(1), RELAY, 1900);

    assertThat(upstream.isFed(1900)).isFalse();
    assertThat(upstream.leader(2000)).isEqualTo(Network.NOBODY);
  }

  @Test
  void aDeposedLeaderThatBeatOnceMoreFollowsItsSuccessor() {
    upstream.lead(0, 0);
    hear(0, 1);
    upstream.lead(0, 0);
    hear(0, 1);
    upstream.resign();

    hear(1, 1);

    assertThat(upstream.parent()).isEqualTo(1);
    assertThat(upstream.leader(Pulse.BEAT_MILLIS)).isEqualTo(1);
  }

  @Test
  void noNodeOfSixHundredFeedsMuchMoreThanTheSquareRoot() {
    Cluster cluster = Clusters.inZones("a".repeat(600)).cluster();
    RelayTree tree = new RelayTree(cluster, Settings.DEFAULTS);
    Map<Integer, Long> children =
        cluster.members().keySet().stream()
            .filter(id -> id != 1)
            .collect(Collectors.groupingBy(id -> tree.parentOf(id, 1), Collectors.counting()));

    assertThat(children.values()).allMatch(count -> count <= 26);
    assertThat(tree.childrenOfLeader(1)).hasSize(children.size() - 1);
  }
}
