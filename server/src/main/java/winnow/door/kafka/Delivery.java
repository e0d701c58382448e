package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import java.io.ByteArrayInputStream;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Times;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.JsonRows;
import winnow.door.copy.OpenRows;
import winnow.door.copy.Target;
import winnow.door.session.Session;
import winnow.door.session.Subscription;

/**
 * Stores the messages of one poll: each one's rows if all of them are good, and otherwise the
 * message itself. Messages are read many at a time, and one by one only when that fails.
 */
final class Delivery {
  private static final int MESSAGES_AT_ONCE = 500;
  private static final int MAX_KEPT_BYTES = 1 << 20;

  private final Subscription subscription;
  private final Session session;
  private final ClientMemory memory;
  private final CopyOptions csv;
  private final List<Rejection> rejections = new ArrayList<>();
  private long rows;

  private record Rejection(ConsumerRecord<byte[], byte[]> message, String error) {}

  Delivery(Subscription subscription, Session session, ClientMemory memory) {
    this.subscription = subscription;
    this.session = session;
    this.memory = memory;
    csv = subscription.csvOptions();
  }

  long rows() {
    return rows;
  }

  int rejections() {
    return rejections.size();
  }

  /** Returns once everything is acknowledged. */
  void store(List<ConsumerRecord<byte[], byte[]>> messages) {
    List<String> columns = subscription.csv() ? subscription.columns() : List.of();
    for (List<ConsumerRecord<byte[], byte[]>> some : Lists.partition(messages, MESSAGES_AT_ONCE)) {
      rows += session.load("MESSAGE", subscription.table(), columns, target -> read(some, target));
    }
    for (List<Rejection> some : Lists.partition(rejections, MESSAGES_AT_ONCE)) {
      session.load(
          "MESSAGE", subscription.rejectedTable(), List.of(), target -> keep(some, target));
    }
    session.sync();
  }

  /** Records that messages from this offset on cannot be read, and returns once that is stored. */
  void storeGap(TopicPartition partition, long offset, String problem) {
    rejections.add(
        new Rejection(
            new ConsumerRecord<>(partition.topic(), partition.partition(), offset, null, null),
            problem));
    store(List.of());
  }

  private Batches read(List<ConsumerRecord<byte[], byte[]>> messages, Target target) {
    List<Batch> good = new ArrayList<>();
    boolean apart = messages.stream().allMatch(message -> standsApart(message.value()));
    if (!apart || !tryRead(messages, target, good).isEmpty()) {
      for (ConsumerRecord<byte[], byte[]> message : messages) {
        String error = tryRead(List.of(message), target, good);
        if (!error.isEmpty()) {
          rejections.add(new Rejection(message, error));
        }
      }
    }
    return Batches.of(good);
  }

  /** Whether a message reads the same among others as it does alone. */
  private boolean standsApart(byte[] value) {
    if (value == null || value.length == 0) {
      return false;
    }
    if (!subscription.csv()) {
      return value[0] == '{';
    }
    int quotes = 0;
    for (byte c : value) {
      quotes += c == csv.quote() ? 1 : 0;
    }
    // A message may begin with a byte order mark, or be COPY's end marker.
    return quotes % 2 == 0 && value[0] != (byte) 0xef && value[0] != '\\';
  }

  /** Adds all the messages' rows and returns nothing, or adds none and returns what is wrong. */
  private String tryRead(
      List<ConsumerRecord<byte[], byte[]>> messages, Target target, List<Batch> into) {
    List<Batch> batches = new ArrayList<>();
    List<byte[]> values =
        messages.stream().map(m -> m.value() == null ? new byte[0] : m.value()).toList();
    try (Batches reader = reader(values, target)) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        batches.add(batch);
      }
    } catch (WinnowException error) {
      if (error.state().equals(SqlState.OUT_OF_MEMORY)) {
        throw error;
      }
      return error.getMessage();
    }
    into.addAll(batches);
    return batches.isEmpty() ? "the message holds no row" : "";
  }

  private Batches reader(List<byte[]> values, Target target) {
    ZoneId zone = session.variables().zone();
    if (!subscription.csv()) {
      return new JsonRows(values, target, zone, memory);
    }
    ByteSink lines = new ByteSink(values.stream().mapToInt(value -> value.length + 1).sum());
    for (byte[] value : values) {
      lines.put(value);
      if (value.length > 0 && value[value.length - 1] != '\n') {
        lines.put('\n');
      }
    }
    ByteArrayInputStream in = new ByteArrayInputStream(lines.array(), 0, lines.size());
    return new CopyReader(in::read, target, csv, zone, memory);
  }

  private static Batches keep(List<Rejection> rejected, Target target) {
    List<Batch> batches = new ArrayList<>();
    for (Rejection rejection : rejected) {
      ConsumerRecord<byte[], byte[]> message = rejection.message();
      OpenRows row = new OpenRows(target.table());
      ColumnBuilder[] columns = row.columns;
      columns[0].addString(message.topic());
      columns[1].addLong(message.partition());
      columns[2].addLong(message.offset());
      columns[3].addLong(Math.clamp(message.timestamp(), 0, Times.MAX_MICROS / 1000 - 1) * 1000);
      columns[4].addString(printable(rejection.error()));
      if (message.value() != null) {
        int length = Math.min(MAX_KEPT_BYTES, message.value().length);
        columns[5].addString(printable(new String(message.value(), 0, length, UTF_8)));
        columns[6].addBytes(message.value(), 0, length);
      }
      row.endRow(0);
      batches.add(row.batch());
    }
    return Batches.of(batches);
  }

  private static String printable(String text) {
    return text.replace('\0', '\uFFFD');
  }
}
