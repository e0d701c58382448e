package winnow.node;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import winnow.base.host.Host;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.View;
import winnow.query.projection.GroupKeepers;
import winnow.query.projection.GroupMessages;
import winnow.query.projection.GroupMessages.ViewCopy;

/** Names the nodes that have long failed to keep materialized views. Safe from any thread. */
final class ViewAlarms {
  private static final long ALARMING_MILLIS = 60_000;
  private static final long LOOK_MILLIS = 10_000;
  private static final long ASK_MILLIS = 1000;
  private static final int MOST_NAMED = 3;

  private final Host host;
  private final Ledger ledger;
  private volatile List<ViewCopy> own = List.of();

  ViewAlarms(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    host.lightLoop("view-alarms").every(LOOK_MILLIS, this::lookAtOwn);
  }

  private void lookAtOwn() {
    if (ledger.state().catalog().views().all().stream().anyMatch(View::materialized)) {
      var _ = ask(ledger.self()).thenAccept(copies -> own = copies);
    }
  }

  private CompletableFuture<List<ViewCopy>> ask(int node) {
    return host.network()
        .call(node, new GroupMessages.Measure(), ASK_MILLIS)
        .handle((measured, _) -> measured == null ? List.of() : measured.copies());
  }

  /** Those of this node, as it last saw them. */
  List<String> ofThisNode(Catalog catalog) {
    return of(own, catalog);
  }

  /** Blocks while it asks the keepers. */
  List<String> ofAllNodes(LedgerState state, Catalog shown) {
    var answers =
        state.catalog().views().all().stream()
            .filter(View::materialized)
            .flatMap(view -> GroupKeepers.ofAllSlices(state, view))
            .distinct()
            .map(this::ask)
            .toList();
    return of(
        answers.stream().flatMap(answer -> WinnowException.await(answer).stream()).toList(), shown);
  }

  /** Views that are not shown raise none, since a failure tells of their rows. */
  static List<String> of(Collection<ViewCopy> copies, Catalog shown) {
    Map<Integer, List<String>> byNode = new TreeMap<>();
    for (ViewCopy copy : copies) {
      View view = shown.views().get(copy.view());
      if (view != null
          && copy.failingMillis() >= ALARMING_MILLIS
          && view.sources().stream().allMatch(table -> shown.table(table) != null)) {
        byNode.computeIfAbsent(copy.node(), _ -> new ArrayList<>()).add(view.name());
      }
    }
    return byNode.entrySet().stream()
        .map(each -> "node %d cannot keep %s".formatted(each.getKey(), named(each.getValue())))
        .toList();
  }

  private static String named(List<String> views) {
    List<String> all = views.stream().distinct().sorted().toList();
    return (all.size() == 1 ? "materialized view " : "materialized views ")
        + all.stream().limit(MOST_NAMED).collect(Collectors.joining(", "))
        + (all.size() > MOST_NAMED ? " and " + (all.size() - MOST_NAMED) + " more" : "");
  }
}
