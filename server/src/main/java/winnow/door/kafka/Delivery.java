package winnow.door.kafka;

import com.google.common.collect.Lists;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.copy.Target;
import winnow.door.definition.Subscription;
import winnow.door.message.ExpectedColumns;
import winnow.door.message.FieldRows;
import winnow.door.message.MessageFields;
import winnow.door.session.Session;
import winnow.query.exec.vector.Streams;

/**
 * Stores some messages: each one's rows if all of them are good, and otherwise the message itself.
 * Messages are read many at a time, and one by one only when that fails.
 */
final class Delivery {
  static final int MESSAGES_AT_ONCE = 500;

  private final Subscription subscription;
  private final Session session;
  private final MessageRows reader;
  private final long maxHeldBytes;
  private final List<KafkaMessage> rejections = new ArrayList<>();
  private long rows;
  private long leftOut;

  Delivery(Subscription subscription, Session session, MessageRows reader, long maxHeldBytes) {
    this.maxHeldBytes = maxHeldBytes;
    this.subscription = subscription;
    this.session = session;
    this.reader = reader;
  }

  long rows() {
    return rows;
  }

  /** How many rows did not meet the subscription's conditions. */
  long leftOut() {
    return leftOut;
  }

  List<KafkaMessage> rejections() {
    return rejections;
  }

  /** Returns once everything is acknowledged. */
  void store(List<KafkaMessage> messages, Catalog catalog) {
    load(messages);
    new Rejections(subscription, session, catalog).commit(rejections);
  }

  /** Adds the good messages' rows to the session's transaction, and notes the others. */
  void load(List<KafkaMessage> messages) {
    List<KafkaMessage> readable = new ArrayList<>();
    messages.forEach(message -> (message.problem().isEmpty() ? readable : rejections).add(message));
    for (List<KafkaMessage> some : Lists.partition(readable, MESSAGES_AT_ONCE)) {
      if (!some.stream().allMatch(message -> reader.standsApart(message.value()))
          || !tryLoad(some).isEmpty()) {
        for (KafkaMessage message : some) {
          String error = tryLoad(List.of(message));
          if (!error.isEmpty()) {
            rejections.add(message.rejected(error));
          }
        }
      }
    }
  }

  /** Adds all the messages' rows and returns nothing, or adds none and returns what is wrong. */
  private String tryLoad(List<KafkaMessage> messages) {
    String[] problem = {MessageFields.NO_ROW};
    long before = rows + leftOut;
    rows +=
        session.load(
            "MESSAGE",
            subscription.table(),
            List.of(),
            target -> {
              try {
                return withoutDropped(
                    target.table(), checked(messages, session.withSpelling(target)));
              } catch (WinnowException error) {
                // Neither a full node nor a registry that is away is the message's fault.
                if (error.state().equals(SqlState.OUT_OF_MEMORY)
                    || error.state().equals(SqlState.UNAVAILABLE)
                    || error.state().equals(ExpectedColumns.UNSETTLED)) {
                  throw error;
                }
                problem[0] = error.getMessage();
                return Batches.of(List.of());
              }
            });
    return rows + leftOut > before ? "" : problem[0];
  }

  private static Batches withoutDropped(Table table, Batches rows) {
    return Streams.map(
        rows,
        batch -> {
          List<Column> columns = new ArrayList<>(batch.columns());
          for (int at = 0; at < columns.size(); at++) {
            Field field = table.fields().get(at);
            if (field.isDropped()) {
              columns.set(at, Column.allNull(field.type(), batch.rows()));
            }
          }
          return new Batch(batch.rows(), columns);
        });
  }

  /** A few bytes can make many wide rows. Too many to hold are read again once all have passed. */
  private Batches checked(List<KafkaMessage> messages, Target target) {
    ZoneId zone = session.variables().zone();
    List<Batch> batches = new ArrayList<>();
    long bytes = 0;
    try (Batches all = reader.read(messages, target, zone)) {
      for (Batch batch = all.next(); batch != null; batch = all.next()) {
        bytes += batch.sizeBytes();
        if (bytes <= maxHeldBytes) {
          batches.add(batch);
        }
      }
      leftOut += all instanceof FieldRows fields ? fields.leftOut() : 0;
    }
    return bytes <= maxHeldBytes ? Batches.of(batches) : reader.read(messages, target, zone);
  }
}
