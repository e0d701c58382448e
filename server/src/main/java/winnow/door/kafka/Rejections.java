package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.Identifiers;
import winnow.base.value.Times;
import winnow.base.value.ValueWriter;
import winnow.door.copy.OpenRows;
import winnow.door.copy.Target;
import winnow.door.session.Argument;
import winnow.door.session.Portal;
import winnow.door.session.Session;
import winnow.door.session.definition.Subscription;
import winnow.door.session.syntax.Statement;

/**
 * Gives each rejected message, and each note of a loss, its row in {@code NAME_rejected}. That
 * table outlives topics and subscriptions, so a row's key may belong to something else already.
 * Such a row is stored again, at the next microsecond that is free. A row whose time is in a closed
 * period gets the first open time, and its error begins with its own.
 */
final class Rejections {
  static final int MAX_KEPT_BYTES = 1 << 20;

  private static final String KEY = "kafka_key";
  private static final String HEADERS = "kafka_headers";
  private static final String MOVED = "its time, %s, is closed in this table: ";
  private static final Pattern MOVED_FORM = Pattern.compile(MOVED.formatted("([-0-9T:.]+Z)"));

  private record Row(KafkaMessage message, long micros) {}

  private record Key(long offset, long micros) {}

  private final Subscription subscription;
  private final Session session;

  Rejections(Subscription subscription, Session session) {
    this.subscription = subscription;
    this.session = session;
  }

  /** Commits them with what the session has written, and returns once each can be read. */
  void commit(List<KafkaMessage> messages) {
    List<Row> rows = new ArrayList<>();
    for (KafkaMessage message : messages) {
      rows.add(new Row(message, Math.max(ownMicros(message), into().firstOpen("kafka_time"))));
    }
    do {
      for (Row row : rows) {
        session.load("MESSAGE", subscription.rejectedTable(), List.of(), into -> batch(row, into));
      }
      session.sync();
      rows =
          rows.stream()
              .collect(Collectors.groupingBy(row -> row.message.partition()))
              .values()
              .stream()
              .flatMap(ofPartition -> displaced(ofPartition).stream())
              .toList();
    } while (!rows.isEmpty());
  }

  private Target into() {
    return session.target("MESSAGE", subscription.rejectedTable(), List.of());
  }

  private static long ownMicros(KafkaMessage message) {
    return Math.clamp(message.timeMillis(), 0, Times.MAX_MICROS / 1000 - 1) * 1000;
  }

  /** The time of the message whose row has this time and error. */
  static long messageMillis(long micros, String error) {
    Matcher moved = MOVED_FORM.matcher(error);
    return moved.lookingAt() ? Instant.parse(moved.group(1)).toEpochMilli() : micros / 1000;
  }

  /**
   * Those of one partition's stored rows that lost to something else, each at the next key that
   * shows no row. A stored row whose own key shows none has lost to a row that has expired.
   */
  private List<Row> displaced(List<Row> stored) {
    Table table = into().table();
    Map<Key, String> winners = winners(table, stored);
    List<Row> displaced = new ArrayList<>();
    for (Row row : stored) {
      String own = digest(table, row.message);
      long micros = row.micros;
      String found = winners.get(new Key(row.message.offset(), micros));
      while (!own.equals(found) && (found != null || micros == row.micros)) {
        found = winners.get(new Key(row.message.offset(), ++micros));
      }
      if (found == null) {
        displaced.add(new Row(row.message, micros));
      }
    }
    return displaced;
  }

  /**
   * The digests of what the table shows at these rows' offsets. A query that names {@code _seq}
   * does not queue behind reports.
   */
  private Map<Key, String> winners(Table table, List<Row> rows) {
    Set<Long> offsets = rows.stream().map(row -> row.message.offset()).collect(Collectors.toSet());
    LongSummaryStatistics range = offsets.stream().mapToLong(each -> each).summaryStatistics();
    String sql =
        """
        SELECT kafka_offset, kafka_time, %s
        FROM public.%s WHERE topic = $1 AND kafka_partition = %s AND kafka_offset BETWEEN %s AND %s
          AND _seq >= 0
        """
            .formatted(
                digestSql(table),
                Identifiers.quote(subscription.rejectedTable()),
                rows.getFirst().message.partition(),
                range.getMin(),
                range.getMax());
    ValueWriter text = ValueWriter.text(Type.TEXT, ZoneOffset.UTC);
    Map<Key, String> winners = new HashMap<>();
    try (Portal portal =
        session.start(new Statement.Query(sql), List.of(Argument.text(subscription.topic())))) {
      for (Batch batch = portal.next(); batch != null; batch = portal.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          long offset = ValueWriter.longAt(batch.column(0), row);
          if (offsets.contains(offset)) {
            Key key = new Key(offset, ValueWriter.longAt(batch.column(1), row));
            winners.put(key, text.string(batch.column(2), row));
          }
        }
      }
    }
    session.sync();
    return winners;
  }

  /** An expression that tells a row's message or note from any other with its key. */
  static String digestSql(Table table) {
    List<String> parts = new ArrayList<>(List.of("raw, convert_to(coalesce(message, ''), 'UTF8')"));
    for (String column : List.of(KEY, HEADERS)) {
      if (position(table, column) >= 0) {
        parts.add(column + ", convert_to('', 'UTF8')");
      }
    }
    return parts.stream()
        .map("encode(sha256(coalesce(%s)), 'hex')"::formatted)
        .collect(Collectors.joining(" || "));
  }

  /** As {@link #digestSql} makes it. */
  private static String digest(Table table, KafkaMessage message) {
    return digest(message.value() == null ? message.occasion().getBytes(UTF_8) : message.value())
        + (position(table, KEY) < 0 ? "" : digest(message.key()))
        + (position(table, HEADERS) < 0 ? "" : digest(message.headers()));
  }

  private static String digest(byte @Nullable [] part) {
    byte[] bytes = part == null ? new byte[0] : part;
    return Hashing.sha256().hashBytes(bytes, 0, Math.min(MAX_KEPT_BYTES, bytes.length)).toString();
  }

  private Batches batch(Row kept, Target target) {
    KafkaMessage message = kept.message;
    OpenRows row = new OpenRows(target.table());
    ColumnBuilder[] columns = row.columns;
    addKey(subscription.topic(), message, kept.micros, columns);
    long millis = ownMicros(message) / 1000;
    boolean moved = kept.micros / 1000 > millis && message.occasion().isEmpty();
    columns[4].addString(
        (moved ? MOVED.formatted(Instant.ofEpochMilli(millis)) : "")
            + printable(message.problem()));
    byte[] value = message.value();
    if (value != null) {
      int length = Math.min(MAX_KEPT_BYTES, value.length);
      columns[5].addString(printable(new String(value, 0, length, UTF_8)));
      columns[6].addBytes(value, 0, length);
    } else if (!message.occasion().isEmpty()) {
      columns[5].addString(message.occasion());
    }
    addBytes(row, KEY, message.key());
    addBytes(row, HEADERS, message.headers());
    row.endRow(0);
    return Batches.of(List.of(row.batch()));
  }

  /** Fills the four columns that name a message. */
  static void addKey(String topic, KafkaMessage message, long micros, ColumnBuilder[] columns) {
    columns[0].addString(topic);
    columns[1].addLong(message.partition());
    columns[2].addLong(message.offset());
    columns[3].addLong(micros);
  }

  /** A table that 0.5.0 made lacks such a column until its subscription is altered. */
  private static int position(Table table, String column) {
    return table.fields().indexOf(new Field(column, Type.BYTEA, false));
  }

  private static void addBytes(OpenRows row, String column, byte @Nullable [] bytes) {
    int position = position(row.table, column);
    if (position >= 0 && bytes != null) {
      row.columns[position].addBytes(bytes, 0, bytes.length);
    }
  }

  static String printable(String text) {
    return text.replace('\0', '\uFFFD');
  }
}
