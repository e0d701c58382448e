package winnow.tools.files;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import winnow.door.copy.CopyReader;

/**
 * Text without its last lines, which may be in any form. Blank lines at the very end do not count.
 * Those between others do, so that a user who counts them loses no row.
 */
public final class Footer extends InputStream {
  public static final String SAY =
      "If the file ends with a trailer, --skip-footer N leaves out N lines.";
  private static final String BLANK = " \t\r\n,;|\u001a";
  private static final int READ_BYTES = 1 << 17;

  private final InputStream text;
  private final int lines;
  private byte[] buffer = new byte[0];
  private int start;

  /** Where the footer would begin if the text ended with the buffer. */
  private int footer;

  private Footer(InputStream text, int lines) {
    this.text = text;
    this.lines = lines;
  }

  static InputStream without(int lines, InputStream text) {
    return lines == 0 ? text : new Footer(text, lines);
  }

  /** For a format whose rows are not lines. */
  static Records without(int rows, Records records) {
    Deque<Records.Line> ahead = new ArrayDeque<>();
    return rows == 0
        ? records
        : new ChangedRecords(records) {
          @Override
          public @Nullable Line next() throws IOException {
            for (Line line = records.next(); line != null; line = records.next()) {
              ahead.add(line);
              if (ahead.size() > rows) {
                return ahead.removeFirst();
              }
            }
            return null;
          }
        };
  }

  @Override
  public int read() throws IOException {
    return fill() ? buffer[start++] & 0xff : -1;
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    if (length > 0 && !fill()) {
      return -1;
    }
    int count = Math.min(length, footer - start);
    System.arraycopy(buffer, start, into, from, count);
    start += count;
    return count;
  }

  private boolean fill() throws IOException {
    while (start == footer) {
      int held = buffer.length - start;
      if (held > 2 * CopyReader.MAX_LINE_BYTES) {
        throw CopyReader.lineTooLong();
      }
      byte[] more = text.readNBytes(Math.max(READ_BYTES, held));
      if (more.length == 0) {
        return false;
      }
      buffer = Arrays.copyOfRange(buffer, start, buffer.length + more.length);
      System.arraycopy(more, 0, buffer, held, more.length);
      start = 0;
      footer = startOfLastLines();
    }
    return true;
  }

  private int startOfLastLines() {
    int at = buffer.length - 1;
    while (at >= 0 && BLANK.indexOf(buffer[at]) >= 0) {
      at--;
    }
    for (int found = 0; at >= 0; at--) {
      boolean endsLine = buffer[at] == '\n' || (buffer[at] == '\r' && buffer[at + 1] != '\n');
      if (endsLine && ++found == lines) {
        break;
      }
    }
    return at + 1;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
