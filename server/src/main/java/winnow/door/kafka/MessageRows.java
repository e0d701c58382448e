package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batches;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.PointCheck;
import winnow.door.copy.RowScanner;
import winnow.door.copy.Target;
import winnow.door.definition.Subscription;
import winnow.door.message.FieldNode;
import winnow.door.message.FieldRows;
import winnow.door.message.Mapping;
import winnow.door.message.MessageDecoder;

/** Reads one subscription's messages as rows, on one thread. It keeps the schemas that it meets. */
final class MessageRows {
  private record Decoding(Table stored, FieldNode root, MessageDecoder decoder) {}

  private final Subscription subscription;
  private final ClientMemory memory;
  private final Mapping mapping;
  private final CopyOptions csv;
  private final RowScanner scanner;
  private final PointCheck points;

  /** Whether the messages are lines that COPY can read as they are. */
  private final boolean plainCsv;

  private @Nullable Decoding decoding;

  /** The subscription has its passwords. */
  MessageRows(Subscription subscription, ClientMemory memory) {
    this.subscription = subscription;
    this.memory = memory.forMessages();
    mapping = subscription.mapping();
    csv = subscription.format().csvOptions();
    scanner = new RowScanner(csv);
    points = mapping.pointCheck(PointCheck.Beside.NOTHING, csv.delimiter() == ';');
    plainCsv = subscription.format().isCsv() && mapping.isByName() && mapping.epoch() == null;
  }

  /** The rows also have the values of dropped columns. */
  Batches read(List<KafkaMessage> messages, Target all, ZoneId zone) {
    points.forgetDoubt();
    Target target = all.describedAs(Subscription.withDroppedColumns(all.table()));
    if (plainCsv) {
      Target listed = mapping.applyTo(target.withColumns(subscription.columns()));
      return new CopyReader(lines(messages)::read, listed, csv, zone, memory).checking(points);
    }
    if (decoding == null || !decoding.stored.equals(all.table())) {
      FieldNode root = FieldNode.root(mapping, all.table(), target.table());
      // A column that was added later must break no producer, but one that was renamed has lost its
      // field.
      if (subscription.columns().stream().allMatch(name -> target.table().indexOf(name) >= 0)) {
        root.expected().keepOnly(subscription.columns()::contains);
      }
      root.expected().keepOnly(name -> all.table().indexOf(name) >= 0);
      if (subscription.predatesStrictness()) {
        root.expected().waitIfUnfed();
      }
      decoding =
          new Decoding(
              all.table(), root, subscription.format().decoder(root, subscription.columns()));
    }
    return FieldRows.ofMessages(messages, decoding.decoder, decoding.root, target, zone, memory)
        .checking(points);
  }

  private static ByteArrayInputStream lines(List<KafkaMessage> messages) {
    List<byte[]> values =
        messages.stream().map(m -> m.value() == null ? new byte[0] : m.value()).toList();
    ByteSink lines = new ByteSink(values.stream().mapToInt(value -> value.length + 1).sum());
    for (byte[] value : values) {
      lines.put(value);
      int last = value.length == 0 ? '\n' : value[value.length - 1];
      // Where a backslash would escape the line end, its message does not stand apart.
      if (last != '\n' && (last != '\\' || values.size() > 1)) {
        lines.put('\n');
      }
    }
    return new ByteArrayInputStream(lines.array(), 0, lines.size());
  }

  /** Whether a message reads the same among others as it does alone, and not as no row. */
  boolean standsApart(byte @Nullable [] value) {
    if (!plainCsv) {
      return true;
    }
    if (value == null || value.length == 0) {
      return false;
    }
    // A message may begin with a byte order mark.
    if (value[0] == (byte) 0xef || mayHoldNoRow(value)) {
      return false;
    }
    return csv.quoting() == CopyOptions.Quoting.AROUND
        ? isWhole(value)
        : !Bytes.contains(value, csv.quote()) && !Bytes.contains(value, (byte) '\\');
  }

  /** Blank lines are passed over, and so is a byte order mark at the start of any line. */
  private static boolean mayHoldNoRow(byte[] lines) {
    return lines[0] <= ' ' && new String(lines, UTF_8).replace("\uFEFF", "").isBlank();
  }

  private boolean isWhole(byte[] lines) {
    try {
      for (int at = 0; at < lines.length; at = scanner.next()) {
        scanner.scan(lines, at, lines.length, true);
      }
      return true;
    } catch (WinnowException malformed) {
      return false;
    }
  }
}
