package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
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
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.copy.OpenRows;
import winnow.door.copy.Target;
import winnow.door.definition.RejectionTables;
import winnow.door.definition.Subscription;
import winnow.door.session.Argument;
import winnow.door.session.Portal;
import winnow.door.session.Session;
import winnow.door.session.syntax.Statement;

/**
 * Gives each rejected message, and each note of a loss, its row in {@code NAME_rejected}. That
 * table outlives topics and subscriptions, so a row's key may belong to something else already, or
 * to an earlier subscription, whose rows expire sooner. Such a row is stored again, at the next
 * microsecond that is free. A row whose key is in a closed period gets the first open value
 * instead, and its error begins with its own.
 */
final class Rejections {
  static final int MAX_KEPT_BYTES = 1 << 20;

  private static final String KEY = "kafka_key";
  private static final String HEADERS = "kafka_headers";
  private static final String MOVED = "its time, %s, is closed in this table: ";
  private static final Pattern MOVED_FORM = Pattern.compile(MOVED.formatted("([-0-9T:.]+Z)"));

  /** Only 0.6.0 lets the table be closed by partition or offset. */
  private static final String MOVED_PLACE =
      "its partition %s, offset %s, is closed in this table: ";

  private static final Pattern MOVED_PLACE_FORM =
      Pattern.compile(
          "(?:" + MOVED_FORM + ")?" + MOVED_PLACE.formatted("(\\d{1,9})", "(\\d{1,18})"));
  private static final int MAX_MOVED_CHARACTERS = 200;

  /** With the topic, the key of a row. */
  record Key(int partition, long offset, long micros) {
    Key next() {
      return new Key(partition, offset, micros + 1);
    }
  }

  private record Row(KafkaMessage message, Key key) {
    /** What the key does not say of the message. */
    String errorStart() {
      long millis = ownMicros(message) / 1000;
      boolean inTime = key.micros / 1000 == millis || !message.occasion().isEmpty();
      boolean inPlace = key.partition == message.partition() && key.offset == message.offset();
      return (inTime ? "" : MOVED.formatted(Instant.ofEpochMilli(millis)))
          + (inPlace ? "" : MOVED_PLACE.formatted(message.partition(), message.offset()));
    }
  }

  /** The row that a key shows. */
  private record Winner(String digest, String errorStart) {
    static final Winner OF_ANOTHER = new Winner("", "");

    boolean is(Row row, String rowDigest) {
      return digest.equals(rowDigest) && errorStart.startsWith(row.errorStart());
    }
  }

  private final Subscription subscription;
  private final Session session;
  private final long ownSeq;

  Rejections(Subscription subscription, Session session, Catalog catalog) {
    this.subscription = subscription;
    this.session = session;
    ownSeq = RejectionTables.ownSeq(catalog, subscription);
  }

  /** Commits them with what the session has written, and returns once each can be read. */
  void commit(List<KafkaMessage> messages) {
    List<Row> rows = messages.stream().map(this::atFirstOpenKey).toList();
    if (rows.stream().anyMatch(row -> !row.key.equals(ownKey(row.message)))) {
      session.sync();
      rows = byPartition(rows, this::withoutEarlierRow);
    }
    do {
      for (Row row : rows) {
        session.load("MESSAGE", subscription.rejectedTable(), List.of(), into -> batch(row, into));
      }
      session.sync();
      rows = byPartition(rows, this::displaced);
    } while (!rows.isEmpty());
  }

  private static List<Row> byPartition(List<Row> rows, UnaryOperator<List<Row>> step) {
    return rows.stream().collect(Collectors.groupingBy(row -> row.key.partition)).values().stream()
        .flatMap(ofPartition -> step.apply(ofPartition).stream())
        .toList();
  }

  private Row atFirstOpenKey(KafkaMessage message) {
    Target into = into();
    return new Row(
        message,
        new Key(
            (int) Math.max(message.partition(), into.firstOpen("kafka_partition")),
            Math.max(message.offset(), into.firstOpen("kafka_offset")),
            Math.max(ownMicros(message), into.firstOpen("kafka_time"))));
  }

  private static Key ownKey(KafkaMessage message) {
    return new Key(message.partition(), message.offset(), ownMicros(message));
  }

  private Target into() {
    return session.target("MESSAGE", subscription.rejectedTable(), List.of());
  }

  private static long ownMicros(KafkaMessage message) {
    return Math.clamp(message.timeMillis(), 0, Times.MAX_MICROS / 1000 - 1) * 1000;
  }

  /** A message that has its row's key, with its own time and place, which that row's error has. */
  static KafkaMessage original(KafkaMessage kept, String error) {
    Matcher time = MOVED_FORM.matcher(error);
    Matcher place = MOVED_PLACE_FORM.matcher(error);
    long millis =
        time.lookingAt() ? Instant.parse(time.group(1)).toEpochMilli() : kept.timeMillis();
    return place.lookingAt()
        ? kept.at(Integer.parseInt(place.group(2)), Long.parseLong(place.group(3)), millis)
        : kept.at(kept.partition(), kept.offset(), millis);
  }

  /** A message that is read again after a closing gets another key, which excludes nothing. */
  private List<Row> withoutEarlierRow(List<Row> rows) {
    Table table = into().table();
    Map<Key, Winner> winners = winners(table, rows);
    ListMultimap<Long, Map.Entry<Key, Winner>> byOffset =
        Multimaps.index(winners.entrySet(), each -> each.getKey().offset);
    List<Row> missing = new ArrayList<>();
    for (Row row : rows) {
      String own = digest(table, row.message);
      if (byOffset.get(row.key.offset).stream()
          .noneMatch(each -> each.getValue().is(new Row(row.message, each.getKey()), own))) {
        missing.add(row);
      }
    }
    return missing;
  }

  /**
   * Those of one partition's stored rows that lost to something else, each at the next key that
   * shows no row. A stored row whose own key shows none has lost to a row that has expired.
   */
  private List<Row> displaced(List<Row> stored) {
    Table table = into().table();
    Map<Key, Winner> winners = winners(table, stored);
    List<Row> displaced = new ArrayList<>();
    for (Row row : stored) {
      String own = digest(table, row.message);
      Row at = row;
      Winner found = winners.getOrDefault(row.key, Winner.OF_ANOTHER);
      while (found != null && !found.is(at, own)) {
        at = new Row(row.message, at.key.next());
        found = winners.get(at.key);
      }
      if (found == null) {
        displaced.add(at);
        winners.put(at.key, new Winner(own, at.errorStart()));
      }
    }
    return displaced;
  }

  /**
   * What the table shows at these rows' offsets. A query that names {@code _seq} does not queue
   * behind reports.
   */
  private Map<Key, Winner> winners(Table table, List<Row> rows) {
    int partition = rows.getFirst().key.partition;
    Set<Long> offsets = rows.stream().map(row -> row.key.offset).collect(Collectors.toSet());
    LongSummaryStatistics range = offsets.stream().mapToLong(each -> each).summaryStatistics();
    String sql =
        """
        SELECT kafka_offset, kafka_time, %s, left(error, %s), _seq
        FROM public.%s WHERE topic = $1 AND kafka_partition = %s AND kafka_offset BETWEEN %s AND %s
          AND _seq >= 0
        """
            .formatted(
                digestSql(table),
                MAX_MOVED_CHARACTERS,
                Identifiers.quote(subscription.rejectedTable()),
                partition,
                range.getMin(),
                range.getMax());
    ValueWriter text = ValueWriter.text(Type.TEXT, ZoneOffset.UTC);
    Map<Key, Winner> winners = new HashMap<>();
    try (Portal portal =
        session.start(new Statement.Query(sql), List.of(Argument.text(subscription.topic())))) {
      for (Batch batch = portal.next(); batch != null; batch = portal.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          long offset = ValueWriter.longAt(batch.column(0), row);
          if (offsets.contains(offset)) {
            winners.put(
                new Key(partition, offset, ValueWriter.longAt(batch.column(1), row)),
                ValueWriter.longAt(batch.column(4), row) < ownSeq
                    ? Winner.OF_ANOTHER
                    : new Winner(
                        text.string(batch.column(2), row), text.string(batch.column(3), row)));
          }
        }
      }
    }
    session.sync();
    return winners;
  }

  /** An expression that tells a row's message or note from any other with its key. */
  private static String digestSql(Table table) {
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
    addKey(subscription.topic(), kept.key, columns);
    columns[4].addString(kept.errorStart() + printable(message.problem()));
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
  static void addKey(String topic, Key key, ColumnBuilder[] columns) {
    columns[0].addString(topic);
    columns[1].addLong(key.partition);
    columns[2].addLong(key.offset);
    columns[3].addLong(key.micros);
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
