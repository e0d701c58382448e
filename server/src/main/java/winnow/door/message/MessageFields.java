package winnow.door.message;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.door.message.FieldValues.Held;

/** The rows of several messages, each with the fields that lie outside its message's value. */
public final class MessageFields implements FieldReader {
  public static final String NO_ROW = "the message holds no row";

  private final Iterator<? extends TopicMessage> messages;
  private final MessageDecoder decoder;
  private final FieldNode root;
  private final Table table;
  private @Nullable TopicMessage message;
  private FieldReader rows = _ -> false;

  public MessageFields(
      List<? extends TopicMessage> messages, MessageDecoder decoder, FieldNode root, Table table) {
    this.messages = messages.iterator();
    this.decoder = decoder;
    this.root = root;
    this.table = table;
  }

  @Override
  public boolean next(FieldValues into) throws IOException {
    if (message == null || !rows.next(into)) {
      if (!messages.hasNext()) {
        return false;
      }
      message = messages.next();
      rows = open(message.value());
      if (!rows.next(into)) {
        throw FieldValues.invalid(NO_ROW);
      }
    }
    if (!root.outside.isEmpty()) {
      for (Map.Entry<FieldPath, FieldNode> field : root.outside.entrySet()) {
        if (!field.getKey().isComputed()) {
          add(message, field.getKey().names(), field.getValue(), into);
        }
      }
    }
    if (message.value() == null && into.isKept()) {
      throw FieldValues.invalid(NO_ROW);
    }
    return true;
  }

  /** A tombstone counts as a row that is null, so that a condition can leave it out. */
  private FieldReader open(byte @Nullable [] value) {
    if (value == null) {
      return FieldReader.ofOne(into -> into.putNull(root));
    }
    return value.length == 0 ? _ -> false : decoder.open(value, 0);
  }

  private void add(TopicMessage from, List<String> names, FieldNode field, FieldValues into) {
    if (!names.getFirst().equals("$header")) {
      into.found().add(field);
    }
    switch (names.getFirst()) {
      case "$partition" -> into.putLong(field, from.partition());
      case "$offset" -> into.putLong(field, from.offset());
      case "$key" -> addBytes(from.keptKey(), field, into);
      case "$header" -> addBytes(from.header(names.getLast()), field, into);
      default -> {
        if (from.timeMillis() > 0) {
          Epoch.MILLIS.write(from.timeMillis(), true, into.out());
          into.end(field, Held.INSTANT);
        }
      }
    }
  }

  /** They are text, except for a column of bytes. */
  private void addBytes(byte @Nullable [] bytes, FieldNode field, FieldValues into) {
    if (bytes != null) {
      into.put(field, bytes, 0, bytes.length, Held.TEXT);
      for (int slot : field.slots) {
        if (table.fields().get(slot).type().kind() == Kind.BYTEA) {
          into.out().put(bytes);
          into.endAt(slot, Held.BYTES);
        }
      }
    }
  }

  @Override
  public long line() {
    return rows.line();
  }
}
