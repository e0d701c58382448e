package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;

/** What a large cluster does, beside its feeds and reads, just after it has lost a zone. */
class LostZoneWorkTest {
  private static final int NODES = 40;
  private static final long FIRST_MILLIS = 5_000;
  private static final long LATER_MILLIS = 14_000;

  private static Multiset<String> firstDials;
  private static List<Long> cutShort;
  private static LedgerState first;
  private static LedgerState later;

  @BeforeAll
  static void loseAZone() {
    ScaleRun run = new ScaleRun(1, NODES, Map.of());
    Cluster cluster = run.state().cluster();
    String lost = cluster.active().getLast().place().zone();
    List<SimNode> zone =
        cluster.active().stream()
            .filter(member -> member.place().zone().equals(lost))
            .map(member -> run.world.member(member.id()))
            .toList();
    run.keepOff(zone);
    run.warmUp();
    cutShort =
        run.state().extents().unfrozen().values().stream()
            .filter(extent -> !extent.closed() && extent.rows() > 0)
            .map(Extent::id)
            .toList();
    Multiset<String> before = run.dials();

    zone.forEach(SimNode::kill);
    run.world.runFor(FIRST_MILLIS);
    firstDials = Multisets.difference(run.dials(), before);
    first = run.state();
    run.world.runFor(LATER_MILLIS);
    later = run.state();
  }

  @Test
  void keysGoRoundItOverLinksThatAreOpen() {
    assertThat(firstDials.count("winnow.verdict.shard.Messages$Parcel")).isLessThan(NODES / 4);
  }

  @Test
  void theExtentsThatItClosesAreFrozenOnlyLater() {
    assertThat(cutShort).hasSizeGreaterThan(NODES / 2);
    assertThat(first.extents().unfrozen().keySet()).containsAll(cutShort);
    assertThat(later.extents().unfrozen().keySet()).doesNotContainAnyElementsOf(cutShort);
  }
}
