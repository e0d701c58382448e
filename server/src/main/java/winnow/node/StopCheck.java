package winnow.node;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.overlay.ZoneRule;
import winnow.rows.store.WriteCapacity;

/** Tells whether the cluster would go on serving if a node, or all nodes of a zone, stopped now. */
public final class StopCheck {
  /**
   * A row of {@code sys.stops}.
   *
   * @param node 0 for the whole zone
   * @param obstacle empty if it may stop
   */
  record Answer(int node, String zone, String obstacle) {}

  /** Service takes enough of these nodes. */
  private record Need(List<Integer> nodes, Predicate<List<Integer>> enough, String otherwise) {
    Need(List<Integer> nodes, int least, String otherwise) {
      this(nodes, left -> left.size() >= least, otherwise);
    }

    boolean isMetWithout(Set<Integer> stopping) {
      return enough.test(nodes.stream().filter(node -> !stopping.contains(node)).toList());
    }
  }

  private final Cluster cluster;
  private final Map<Integer, Census.Stock> stocks;
  private final List<Need> needs = new ArrayList<>();
  private final SetMultimap<Integer, Integer> cuts = TreeMultimap.create();

  /**
   * @param stocks of the nodes that can be relied on
   */
  public StopCheck(LedgerState state, Map<Integer, Census.Stock> stocks) {
    this.stocks = stocks;
    cluster = state.cluster();
    stocks.forEach(
        (node, stock) -> {
          for (int other : stock.unreached()) {
            cuts.put(node, other);
            if (mayBeServing(other)) {
              cuts.put(other, node);
            }
          }
        });
    List<Integer> voters = cluster.voters();
    needs.add(
        new Need(
            those(voters, Census.Stock::canVote),
            voters.size() / 2 + 1,
            "no majority of current voters would be left"));
    Set<List<Integer>> holderSets = new HashSet<>();
    state.extents().holderSets().forEach(set -> holderSets.add(set.holders()));
    state.extents().unfrozen().values().stream()
        .filter(log -> log.storedRows() > 0)
        .forEach(log -> holderSets.add(log.holders()));
    for (List<Integer> holders : holderSets) {
      needs.add(
          new Need(
              those(holders, stock -> Objects.equals(stock.lackedExtents(), 0)),
              1,
              "some rows would have no copy left"));
    }
    for (var range : state.keyMap().ranges()) {
      needs.add(
          new Need(
              those(range.copies(), stock -> stock.lackedRanges() == 0),
              1,
              "a key range would have no current copy left"));
    }
    List<Integer> takers =
        WriteCapacity.holders(cluster).stream().filter(id -> !cluster.isRestarting(id)).toList();
    needs.add(
        new Need(takers, cluster.tolerance() + 1, "too few nodes would be left to store rows"));
    needs.add(
        new Need(
            takers,
            ZoneRule.of(cluster)::allowsCopies,
            "only one zone would be left to store rows"));
  }

  /** A node that is restarting, or that nobody reaches, has no service to lose. */
  private boolean mayBeServing(int node) {
    return stocks.containsKey(node)
        || (cluster.isUp(node)
            && !cluster.isRestarting(node)
            && stocks.values().stream().anyMatch(stock -> !stock.unreached().contains(node)));
  }

  private List<Integer> those(List<Integer> nodes, Predicate<Census.Stock> fit) {
    return nodes.stream()
        .filter(node -> stocks.containsKey(node) && fit.test(stocks.get(node)))
        .toList();
  }

  /**
   * For each member, and then for each named zone.
   *
   * @param refusal why the cluster does not serve; empty if it does
   */
  List<Answer> answers(String refusal) {
    List<Answer> answers = new ArrayList<>();
    Map<String, Set<Integer>> zones = new TreeMap<>();
    for (Member member : cluster.unretired()) {
      String zone = member.place().zone();
      answers.add(new Answer(member.id(), zone, obstacle(Set.of(member.id()), refusal)));
      zones.computeIfAbsent(zone, _ -> new HashSet<>()).add(member.id());
    }
    zones.remove("");
    zones.forEach((zone, nodes) -> answers.add(new Answer(0, zone, obstacle(nodes, refusal))));
    return answers;
  }

  private String obstacle(Set<Integer> stopping, String refusal) {
    return !refusal.isEmpty()
        ? refusal
        : needs.stream()
            .filter(need -> !need.isMetWithout(stopping))
            .map(Need::otherwise)
            .findFirst()
            .orElseGet(() -> cutLink(stopping));
  }

  /** Each node that stays must find all that service takes among those that it can reach. */
  private String cutLink(Set<Integer> stopping) {
    for (int node : Sets.difference(cuts.keySet(), stopping)) {
      Set<Integer> absent = Sets.union(stopping, cuts.get(node));
      if (!needs.stream().allMatch(need -> need.isMetWithout(absent))) {
        return "node %d cannot reach nodes %s, which it would need"
            .formatted(node, Sets.difference(absent, stopping));
      }
    }
    return "";
  }
}
