package winnow.door.kafka;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import winnow.cluster.ledger.CatalogCommand.SetProperty;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.definition.Subscription;

/**
 * Brokers that have shown a topic's id. A broker's view never goes back, so another id that one of
 * them shows later is that of a later topic.
 *
 * @param text a list of {@code TOPIC_ID@BROKER_ID}
 */
record InformedBrokers(String text) {
  /** Followed by a consumer group, it holds those found after CREATE SUBSCRIPTION. */
  static final String PREFIX = "kafka-informed/";

  private static final String OPTION = "start_brokers";

  /** Asks only the topic's leaders, which must be in reach anyway. */
  static InformedBrokers now(BrokerLink link, KafkaTopic topic) {
    return new InformedBrokers(
        topic.leaders().values().stream()
            .map(KafkaTopic.Leader::broker)
            .distinct()
            .filter(broker -> topic.isShownBy(link, broker))
            .map(broker -> entry(topic.id().toString(), broker))
            .collect(Collectors.joining(",")));
  }

  static InformedBrokers of(Catalog catalog, Subscription subscription) {
    return new InformedBrokers(
        catalog
            .properties()
            .getOrDefault(PREFIX + subscription.group(), subscription.option(OPTION, "")));
  }

  Subscription addTo(Subscription subscription) {
    return subscription.with(OPTION, text);
  }

  Command store(Subscription subscription) {
    return new SetProperty(PREFIX + subscription.group(), text);
  }

  /** Those of a view's brokers that have shown this id. */
  List<Node> among(KafkaTopic view, String topicId) {
    List<String> entries = Splitter.on(',').splitToList(text);
    return view.brokers().stream().filter(each -> entries.contains(entry(topicId, each))).toList();
  }

  boolean confirmAsLater(BrokerLink link, KafkaTopic view, String earlierId) {
    return among(view, earlierId).stream().anyMatch(broker -> view.isShownBy(link, broker));
  }

  private static String entry(String topicId, Node broker) {
    return topicId + "@" + broker.id();
  }
}
