package winnow.query.exchange;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;
import winnow.cluster.overlay.Routes;
import winnow.cluster.overlay.Seating;
import winnow.query.read.ReadPlan;
import winnow.query.read.Shares;

/**
 * The nodes that one fragment's jobs may use. A failed job does not say whose fault it was, since a
 * node also fails when one that it reads from does. So all are asked, and those that are not ready
 * are left out from then on, as is one of any two that cannot reach each other. If jobs fail for no
 * such reason, the coordinator does the work alone, and needs others only as holders.
 */
final class Partners {
  private static final long READY_MILLIS = 1000;

  private static final int MAX_UNEXPLAINED_FAILURES = 2;

  private final Ledger ledger;
  private final Network network;
  private final Set<Integer> leftOut = new HashSet<>();
  private int unexplainedFailures;

  Partners(Ledger ledger, Network network) {
    this.ledger = ledger;
    this.network = network;
  }

  /** The healthy nodes that work on rows, with different ones first for different jobs. */
  List<Integer> reducers(long job) {
    Cluster cluster = ledger.state().cluster();
    Seating seating = Seating.of(cluster);
    List<Integer> nodes =
        new ArrayList<>(
            cluster.active().stream()
                .map(Member::id)
                .filter(node -> !seating.isSpared(node))
                .filter(node -> mayUse(node) && canSpill(node))
                .filter(node -> Routes.seemsPrompt(cluster, network, node))
                .toList());
    Collections.rotate(nodes, (int) job);
    return nodes.isEmpty() ? List.of(ledger.self()) : nodes;
  }

  /** Every part of a scan in exactly one node's share. */
  Map<Integer, ReadPlan> shares(ReadPlan plan) {
    List<ReadPlan.Part> parts =
        plan.parts().stream()
            .map(
                part ->
                    new ReadPlan.Part(
                        part.piece(),
                        part.holders().stream()
                            .filter(this::mayUse)
                            .filter(this::canSpill)
                            .toList()))
            .toList();
    if (parts.stream().anyMatch(part -> part.holders().isEmpty())) {
      return Map.of(ledger.self(), plan);
    }
    return Shares.of(plan.with(parts), ledger, network);
  }

  private boolean mayUse(int node) {
    return !leftOut.contains(node) && (node == ledger.self() || !isAlone());
  }

  /** A node whose disk is full still serves its rows as a holder. */
  private boolean canSpill(int node) {
    Member member = ledger.state().cluster().member(node);
    return member != null && member.writable();
  }

  /**
   * Whether a job should stop waiting for a node, whose disk has failed. It is never the
   * coordinator, which gets work in that state only if no other node can take it.
   */
  boolean hasBecomeUnfit(int node) {
    return node != ledger.self() && !canSpill(node);
  }

  private boolean isAlone() {
    return unexplainedFailures >= MAX_UNEXPLAINED_FAILURES;
  }

  /** Learns what it can from a job that failed on these nodes; false if no other can do better. */
  boolean learnFromFailure(Set<Integer> involved, long ledgerIndex) {
    if (Set.of(ledger.self()).containsAll(involved) && unexplainedFailures > 0) {
      return false;
    }
    Step.Ready question = new Step.Ready(ledgerIndex, List.copyOf(involved));
    Map<Integer, CompletableFuture<Optional<Step.Unheard>>> answers = new TreeMap<>();
    Set<Integer> full = ConcurrentHashMap.newKeySet();
    for (int node : involved) {
      if (node != ledger.self() && !Routes.seemsUp(ledger.state().cluster(), network, node)) {
        // The job has waited for it already.
        answers.put(node, CompletableFuture.completedFuture(Optional.empty()));
        continue;
      }
      answers.put(
          node,
          network
              .call(node, question, READY_MILLIS)
              .handle(
                  (unheard, failure) -> {
                    if (failure != null
                        && WinnowException.of(failure).state().equals(SqlState.DISK_FULL)) {
                      full.add(node);
                    }
                    return Optional.ofNullable(unheard);
                  }));
    }
    int before = leftOut.size();
    List<List<Integer>> cuts = new ArrayList<>();
    answers.forEach(
        (node, answer) -> {
          Optional<Step.Unheard> ready = WinnowException.await(answer);
          ready.ifPresent(unheard -> unheard.nodes().forEach(far -> cuts.add(List.of(node, far))));
          if ((node != ledger.self() && ready.isEmpty())
              || hasBecomeUnfit(node)
              || full.contains(node)) {
            leftOut.add(node);
          }
        });
    leaveOutAnEndOfEach(cuts);
    unexplainedFailures += leftOut.size() == before ? 1 : 0;
    return true;
  }

  /** The node with the most cuts goes first, so that one bad machine takes no others with it. */
  private void leaveOutAnEndOfEach(List<List<Integer>> cuts) {
    while (true) {
      Multiset<Integer> ends = TreeMultiset.create();
      cuts.stream().filter(cut -> Collections.disjoint(cut, leftOut)).forEach(ends::addAll);
      ends.setCount(ledger.self(), 0);
      if (ends.isEmpty()) {
        return;
      }
      leftOut.add(Collections.max(ends.elementSet(), Comparator.comparingInt(ends::count)));
    }
  }
}
