package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Identifiers;
import winnow.base.value.ValueWriter;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.copy.OpenRows;
import winnow.door.copy.Target;
import winnow.door.definition.RejectionTables;
import winnow.door.definition.Subscription;
import winnow.door.session.Argument;
import winnow.door.session.Portal;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.syntax.Statement;
import winnow.query.coordination.QueryContext;

/**
 * One RETRY REJECTED: reads the messages in {@code NAME_rejected} again. Each one's outcome goes to
 * {@code NAME_retried} in the transaction of its rows, so any node can go on after a failure.
 */
final class RejectedRetry {
  /** Followed by a consumer group, it holds the last request that was carried out. */
  static final String PREFIX = "kafka-retried/";

  private final Sessions sessions;
  private final Subscription subscription;
  private final Session writer;
  private final MessageRows rows;
  private final KafkaBudget budget;
  private final ConsumerProgress progress;

  /** Each message in hand, with the key of its rejected row. */
  private final Map<KafkaMessage, Rejections.Key> inHand = new LinkedHashMap<>();

  private long bytesInHand;

  RejectedRetry(
      Sessions sessions,
      Subscription subscription,
      Session writer,
      MessageRows rows,
      KafkaBudget budget,
      ConsumerProgress progress) {
    this.sessions = sessions;
    this.subscription = subscription;
    this.writer = writer;
    this.rows = rows;
    this.budget = budget;
    this.progress = progress;
  }

  static boolean isDue(Catalog catalog, Subscription subscription) {
    return subscription.retryMicros()
        > Long.parseLong(catalog.properties().getOrDefault(PREFIX + subscription.group(), "0"));
  }

  /** Returns how many rows it stored. */
  long run() {
    // An earlier release may have accepted the request.
    RejectionTables.requireBounds(sessions.ledger().state().catalog(), subscription);
    long stored = 0;
    try (Session reader =
        subscription.open(
            sessions, Map.of("winnow.fresh", "on", QueryContext.CHECK_POSITIONS, "off"))) {
      Portal[] waiting = new Portal[1];
      @Nullable Batch[] next = new Batch[1];
      read(
          reader,
          () ->
              waiting[0] =
                  reader.start(
                      new Statement.Query(waitingSql()),
                      List.of(Argument.text(subscription.topic()))));
      try (Portal portal = waiting[0]) {
        do {
          read(reader, () -> next[0] = portal.next());
          Batch batch = next[0];
          for (int row = 0; batch != null && row < batch.rows(); row++) {
            hold(batch, row);
            stored += bytesInHand >= budget.deliveryBytes() ? flush() : 0;
          }
        } while (next[0] != null);
      }
    }
    stored += flush();
    writer.lingerUntilReadable();
    Command done =
        new CatalogCommand.SetProperty(
            PREFIX + subscription.group(), String.valueOf(subscription.retryMicros()));
    WinnowException.await(sessions.ledger().propose(new Command.Provided(writer.premises(), done)));
    return stored;
  }

  private void read(Session reader, Runnable step) {
    progress.untimed(() -> reader.run(step));
  }

  /**
   * Both tables outlive subscriptions, so only what this one wrote counts. A message of which only
   * the start was kept could read as other rows than it had.
   */
  private String waitingSql() {
    Catalog catalog = sessions.ledger().state().catalog();
    Table rejected = Objects.requireNonNull(catalog.tables().get(subscription.rejectedTable()));
    Table retried = Objects.requireNonNull(catalog.tables().get(subscription.retriedTable()));
    return """
        SELECT kafka_partition, kafka_offset, kafka_time, kafka_key, raw, kafka_headers, error FROM public.%1$s r
        WHERE topic = $1 AND length(raw) < %2$s AND error NOT LIKE '%%%3$s%%'
          AND r._seq >= %4$s
          AND NOT EXISTS (
            SELECT 1 FROM public.%5$s t
            WHERE t.topic = r.topic AND t.kafka_partition = r.kafka_partition AND t.kafka_offset = r.kafka_offset
              AND t.kafka_time = r.kafka_time AND t._seq >= %7$s AND (t.error IS NULL OR t.retried_at >= '%6$s'))
        ORDER BY r._seq
        """
        .formatted(
            Identifiers.quote(rejected.name()),
            Rejections.MAX_KEPT_BYTES,
            FetchedMessages.TOO_LARGE.replace("%s", "%"),
            RejectionTables.firstSeq(subscription),
            Identifiers.quote(retried.name()),
            Instant.EPOCH.plus(subscription.retryMicros(), ChronoUnit.MICROS),
            RejectionTables.firstRetriedSeq(subscription));
  }

  private void hold(Batch batch, int row) {
    if (inHand.isEmpty()) {
      budget.reserve(0);
    }
    var key =
        new Rejections.Key(
            (int) ValueWriter.longAt(batch.column(0), row),
            ValueWriter.longAt(batch.column(1), row),
            ValueWriter.longAt(batch.column(2), row));
    String error = new String(Objects.requireNonNull(bytes(batch.column(6), row)), UTF_8);
    KafkaMessage message =
        new KafkaMessage(
            key.partition(),
            key.offset(),
            key.micros() / 1000,
            bytes(batch.column(3), row),
            bytes(batch.column(4), row),
            bytes(batch.column(5), row),
            "",
            "");
    inHand.put(Rejections.original(message, error), key);
    bytesInHand += message.sizeBytes();
  }

  private static byte @Nullable [] bytes(Column column, int row) {
    if (column.isNull(row)) {
      return null;
    }
    ByteSink copy = new ByteSink(0);
    ValueWriter.VERBATIM.write(column, row, copy);
    return copy.toBytes();
  }

  private long flush() {
    Delivery delivery = new Delivery(subscription, writer, rows, budget.deliveryBytes());
    if (!inHand.isEmpty()) {
      writer.run(
          () -> {
            delivery.load(List.copyOf(inHand.keySet()));
            writer.load(
                "MESSAGE",
                subscription.retriedTable(),
                List.of(),
                target -> outcomes(delivery.rejections(), target));
            writer.sync();
          });
    }
    inHand.clear();
    bytesInHand = 0;
    budget.close();
    progress.endRound(true);
    return delivery.rows();
  }

  private Batches outcomes(List<KafkaMessage> rejected, Target target) {
    Map<KafkaMessage, String> errors = new HashMap<>();
    rejected.forEach(message -> errors.put(message.rejected(""), message.problem()));
    long retriedAt = Math.max(subscription.retryMicros(), target.firstOpen("retried_at"));
    OpenRows outcomes = new OpenRows(target.table());
    inHand.forEach(
        (message, key) -> {
          Rejections.addKey(subscription.topic(), key, outcomes.columns);
          outcomes.columns[4].addLong(retriedAt);
          String error = errors.get(message.rejected(""));
          if (error != null) {
            outcomes.columns[5].addString(Rejections.printable(error));
          }
          outcomes.endRow(0);
        });
    Batch all = outcomes.batch();
    return Batches.of(
        IntStream.iterate(0, from -> from < all.rows(), from -> from + Delivery.MESSAGES_AT_ONCE)
            .mapToObj(
                from -> all.slice(from, Math.min(all.rows(), from + Delivery.MESSAGES_AT_ONCE)))
            .toList());
  }
}
