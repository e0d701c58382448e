package winnow.door.kafka;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import winnow.cluster.ledger.CatalogCommand.SetProperty;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.definition.Subscription;
import winnow.door.sink.Rendezvous;

/**
 * Work for a subscription, and which nodes do it. A node that is stalled says so in the ledger. It
 * goes on trying, and one more node is chosen to stand in for it.
 */
enum Duty {
  CONSUME("kafka-stalled/"),
  RETRY("kafka-stalled-retry/");

  /** While Kafka is down, every node that tries is stalled. */
  private static final int MAX_STAND_INS = 8;

  /** Followed by a consumer group, it holds the ids of the stalled nodes. 0.6.0 ignores it. */
  final String prefix;

  Duty(String prefix) {
    this.prefix = prefix;
  }

  boolean isDue(Subscription subscription, Catalog catalog) {
    return this == CONSUME ? subscription.enabled() : RejectedRetry.isDue(catalog, subscription);
  }

  List<Integer> nodes(Subscription subscription, LedgerState state) {
    int wanted = this == CONSUME ? subscription.consumers() : 1;
    List<Integer> candidates =
        Rendezvous.nodes(state.cluster(), subscription.group()).stream()
            .limit((long) wanted + MAX_STAND_INS)
            .toList();
    Set<Integer> stalled = stalled(subscription, state.catalog());
    List<Integer> chosen = new ArrayList<>();
    for (int node : candidates) {
      if (wanted > 0) {
        chosen.add(node);
        wanted -= stalled.contains(node) ? 0 : 1;
      }
    }
    return chosen;
  }

  Set<Integer> stalled(Subscription subscription, Catalog catalog) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(catalog.properties().getOrDefault(prefix + subscription.group(), ""))
        .map(Integer::valueOf)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Says whether a node is stalled, unless another has spoken since this catalog. */
  Command report(Subscription subscription, Catalog seen, int node, boolean isStalled) {
    Set<Integer> stalled = stalled(subscription, seen);
    if (isStalled) {
      stalled.add(node);
    } else {
      stalled.remove(node);
    }
    String name = prefix + subscription.group();
    return new Command.Provided(
        List.of(
            Premise.property("the nodes of " + subscription, name, seen.properties().get(name))),
        new SetProperty(name, Strings.emptyToNull(Joiner.on(',').join(stalled))));
  }
}
