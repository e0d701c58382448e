package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.Doubts;
import winnow.door.copy.RowScanner;
import winnow.tools.client.Problems;

/** The rows of delimited UTF-8, one at a time, with their values decoded where they lie. */
final class ScannedRows {
  private static final int FIRST_BUFFER_BYTES = 1 << 17;

  private final InputStream text;
  private final RowScanner scanner;
  private final byte @Nullable [] nullText;
  private final boolean[] nulls = new boolean[RowScanner.MAX_VALUES];
  private byte[] buffer = new byte[FIRST_BUFFER_BYTES];
  private int start;
  private int end;
  private boolean last;
  private long line;
  private long nextLine = 1;

  ScannedRows(InputStream text, char delimiter, FileOptions reading) {
    this.text = text;
    nullText = reading.nullText == null ? null : reading.nullText.getBytes(UTF_8);
    scanner = new RowScanner(options(delimiter, reading.quoting));
  }

  static CopyOptions options(char delimiter, FileOptions.Quotes quoting) {
    return CopyOptions.of(
        Map.of(
            "format",
            List.of("csv"),
            "delimiter",
            List.of(String.valueOf(delimiter)),
            "quoting",
            List.of(quoting.name())));
  }

  /** Goes to the next row, if there is one. A failure leaves it where it was. */
  boolean advance() throws IOException {
    try {
      while (!skipToRow() || !scanner.scan(buffer, start, end, last)) {
        if (last) {
          return false;
        }
        fill();
      }
      check();
    } catch (WinnowException malformed) {
      throw Problems.at("line " + nextLine, malformed);
    }
    for (int value = 0; value < width(); value++) {
      nulls[value] = scanner.isNull(buffer, value) || (nullText != null && is(value, nullText));
      scanner.decode(buffer, value);
    }
    line = nextLine;
    nextLine += scanner.lines();
    start = scanner.next();
    return true;
  }

  /** Files that were joined end to end have a byte order mark each. False if no byte is left. */
  private boolean skipToRow() {
    if (Doubts.beginsWithByteOrderMark(buffer, start, end)) {
      start += Doubts.BYTE_ORDER_MARK_BYTES;
    }
    return start < end;
  }

  private void check() {
    TextFile.requireText(buffer, start, scanner.end());
    if (width() > RowScanner.MAX_VALUES) {
      throw Problems.of("it has more than " + RowScanner.MAX_VALUES + " values");
    }
    for (int value = 0; nullText == null && value < width(); value++) {
      if (Doubts.isNullMark(buffer, start(value), end(value)) && !scanner.isNull(buffer, value)) {
        throw Problems.of(
            "\\N could be NULL or text",
            "Say --null '\\N' or --null ''. For a database's dump, say --quoting backslash.");
      }
    }
  }

  private void fill() throws IOException {
    if (end - start >= CopyReader.MAX_LINE_BYTES) {
      throw CopyReader.lineTooLong();
    }
    byte[] next = end - start == buffer.length ? new byte[2 * buffer.length] : buffer;
    System.arraycopy(buffer, start, next, 0, end - start);
    buffer = next;
    end -= start;
    start = 0;
    end += text.readNBytes(buffer, end, buffer.length - end);
    last = end < buffer.length;
  }

  /** The line on which the row begins. */
  long line() {
    return line;
  }

  /** Whether neither a line end nor a quote follows the row's last value. */
  boolean endsOpenly() {
    return line > 0 && scanner.end() == scanner.next() && !scanner.isQuoted(width() - 1);
  }

  boolean isOneLine() {
    return scanner.lines() == 1;
  }

  int width() {
    return scanner.values();
  }

  byte[] bytes() {
    return buffer;
  }

  int start(int value) {
    return scanner.start(value);
  }

  int end(int value) {
    return scanner.end(value);
  }

  boolean isNull(int value) {
    return nulls[value];
  }

  boolean is(int value, byte[] other) {
    return end(value) - start(value) == other.length
        && Arrays.equals(buffer, start(value), end(value), other, 0, other.length);
  }

  /** The row as strings. Those that had quotes are given as text. */
  Records.Line toLine() {
    @Nullable String[] cells = new String[width()];
    @Nullable Type[] given = new Type[width()];
    for (int value = 0; value < cells.length; value++) {
      try {
        cells[value] = nulls[value] ? null : TextFile.string(buffer, start(value), end(value));
      } catch (WinnowException escapedBadly) {
        throw Problems.at("line " + line, escapedBadly);
      }
      given[value] = scanner.isQuoted(value) ? Type.TEXT : null;
    }
    return new Records.Line(line, cells, given);
  }
}
