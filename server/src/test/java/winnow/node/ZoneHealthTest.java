package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.ShardCommand;
import winnow.cluster.raft.Clusters;
import winnow.rows.repair.Redundancy;

/** What an operator is told about zones, with F = 1. */
class ZoneHealthTest {
  @Test
  void whateverRestsOnOneOfThreeZonesRaisesAnAlarm() {
    assertThat(alarms(allOn("aaabbcc", 1, 2, 3)))
        .containsExactly(
            "1 extents have all their copies in one zone",
            "1 key ranges have all their copies in one zone",
            "most voters are in one zone");
    assertThat(alarms(allOn("aaabbcc", 1, 4, 6))).isEmpty();
    assertThat(alarms(allOn("aaabbbb", 1, 2, 3))).isEmpty();
  }

  @Test
  void aZoneMayNotStopWhileOnlyOneOtherCanStoreRows() {
    LedgerState state = new MemberCommand.SetWritable(5, false).apply(allOn("aabbc", 1, 3, 5));
    var stocks =
        Maps.toMap(
            state.cluster().members().keySet(), _ -> new Census.Stock(true, 0, 0, List.of()));

    assertThat(new StopCheck(state, stocks).answers(""))
        .contains(
            new StopCheck.Answer(0, "b", "only one zone would be left to store rows"),
            new StopCheck.Answer(0, "c", ""));
  }

  @Test
  void onlyAnEndOfACutLinkMayStop() {
    Census.Stock whole = new Census.Stock(true, 0, 0, List.of());
    var stocks = Map.of(1, whole, 2, whole.cutOffFrom(List.of(3)), 3, whole);

    assertThat(new StopCheck(allOn("abc", 1, 2, 3), stocks).answers(""))
        .contains(
            new StopCheck.Answer(0, "a", "node 2 cannot reach nodes [3], which it would need"),
            new StopCheck.Answer(0, "b", ""),
            new StopCheck.Answer(0, "c", ""));
  }

  @Test
  void aNodeThatOnlyOthersReachKeepsWhatItNeeds() {
    LedgerState state = new MemberCommand.SetTolerance(2).apply(allOn("aabbc", 1, 2, 3, 4, 5));
    Census.Stock whole = new Census.Stock(true, 0, 0, List.of());
    Census.Stock cut = whole.cutOffFrom(List.of(5));

    assertThat(new StopCheck(state, Map.of(1, cut, 2, cut, 3, whole, 4, whole)).answers(""))
        .contains(
            new StopCheck.Answer(3, "b", "node 5 cannot reach nodes [1, 2], which it would need"),
            new StopCheck.Answer(5, "c", ""));
    assertThat(new StopCheck(state, Map.of(1, cut, 2, cut, 3, cut, 4, cut)).answers(""))
        .as("one that nobody reaches has no service to lose")
        .contains(new StopCheck.Answer(3, "b", ""));
  }

  private static List<String> alarms(LedgerState state) {
    return Health.zoneAlarms(state, Redundancy.of(state));
  }

  private static LedgerState allOn(String zones, Integer... ids) {
    List<Integer> nodes = List.of(ids);
    LedgerState state = new MemberCommand.SetTolerance(1).apply(Clusters.inZones(zones));
    state = new MemberCommand.SetVoters(nodes).apply(state);
    var range = new KeyMap.Range(0, KeyMap.HASH_SPACE, nodes);
    state =
        new ShardCommand.Remap(state.keyMap().version(), List.of(range), List.of()).apply(state);
    var segments = new TreeMap<>(Map.of(0L, new Frozen(0, nodes, 1000, 0, 0, 1000, 0)));
    return state.with(new Extents(TreePMap.empty(), Map.of(1L, segments)));
  }
}
