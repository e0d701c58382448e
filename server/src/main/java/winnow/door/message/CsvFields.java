package winnow.door.message;

import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.Doubts;
import winnow.door.copy.RowScanner;

/** Reads a CSV message whose values go through a mapping. Any other CSV is read as COPY does. */
public final class CsvFields implements MessageDecoder, FieldReader {
  private final RowScanner scanner;
  private final List<FieldNode> fields;
  private byte[] text = {};
  private int at;
  private long line;
  private long nextLine;

  /** The names are those of a line's values. */
  public CsvFields(CopyOptions options, List<String> names, FieldNode root) {
    scanner = new RowScanner(options);
    fields = names.stream().map(root::child).toList();
  }

  @Override
  public FieldReader open(byte[] message, int from) {
    // Quotes are undone in place, and a rejected message is kept as it came.
    text = message.clone();
    at = from;
    nextLine = 1;
    return this;
  }

  @Override
  public boolean next(FieldValues into) {
    if (!scanRow()) {
      return false;
    }
    if (scanner.values() != fields.size()) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "the line has " + scanner.values() + " values, and not " + fields.size());
    }
    scanner.requireClearNulls(text);
    for (int value = 0; value < fields.size(); value++) {
      if (scanner.isNull(text, value)) {
        into.putNull(fields.get(value));
      } else {
        scanner.decode(text, value);
        into.put(
            fields.get(value),
            text,
            scanner.start(value),
            scanner.end(value),
            scanner.isQuoted(value) ? FieldValues.Held.TEXT : FieldValues.Held.BARE);
      }
    }
    return true;
  }

  /** Passes over blank lines, and the byte order marks of files that were joined. */
  private boolean scanRow() {
    while (at < text.length) {
      line = nextLine;
      if (Doubts.beginsWithByteOrderMark(text, at, text.length)) {
        at += Doubts.BYTE_ORDER_MARK_BYTES;
        continue;
      }
      if (!scanner.scan(text, at, text.length, true)) {
        return false;
      }
      boolean blank = fields.size() > 1 ? scanner.isBlank(text) : scanner.end() == at;
      nextLine += scanner.lines();
      at = scanner.next();
      if (!blank) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long line() {
    return line;
  }
}
