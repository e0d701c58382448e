package winnow.door.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.Spans;

/**
 * Splits PostgreSQL's binary COPY format: a signature, flags and an extension; rows, each a 16-bit
 * count and its values behind 32-bit lengths; and a count of -1.
 */
final class BinarySplitter implements RowSplitter {
  static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);
  private static final int HEADER_BYTES = SIGNATURE.length + 2 * Integer.BYTES;
  private static final int INCOMPLETE = -1;

  private boolean started;
  private boolean ended;
  private long line = 1;

  @Override
  public long line() {
    return line;
  }

  @Override
  public int split(byte[] bytes, int from, int to, boolean last, Cells cells) {
    cells.ascii = false;
    int at = from;
    while (at < to && cells.makeRoom(at - from, to - at)) {
      int next = started ? row(bytes, at, to, cells) : header(bytes, at, to);
      if (next == INCOMPLETE) {
        if (last && cells.rows == 0) {
          throw new WinnowException(SqlState.BAD_FILE, "unexpected end of COPY data");
        }
        break;
      }
      at = next;
    }
    return at;
  }

  private int header(byte[] bytes, int from, int to) {
    int known = Math.min(to - from, SIGNATURE.length);
    if (!Arrays.equals(bytes, from, from + known, SIGNATURE, 0, known)) {
      throw new WinnowException(SqlState.BAD_FILE, "COPY file signature not recognized");
    }
    if (to - from < HEADER_BYTES) {
      return INCOMPLETE;
    }
    int flags = Bytes.getInt(bytes, from + SIGNATURE.length);
    int extension = Bytes.getInt(bytes, from + SIGNATURE.length + Integer.BYTES);
    if (flags >>> Short.SIZE != 0 || extension < 0) {
      throw new WinnowException(SqlState.BAD_FILE, "invalid COPY file header");
    }
    started = extension <= to - from - HEADER_BYTES;
    return started ? from + HEADER_BYTES + extension : INCOMPLETE;
  }

  private int row(byte[] bytes, int from, int to, Cells cells) {
    if (ended) {
      return malformed(cells, "received copy data after EOF marker");
    }
    if (to - from < Short.BYTES) {
      return INCOMPLETE;
    }
    int count = Bytes.getShort(bytes, from);
    int at = from + Short.BYTES;
    if (count == -1) {
      ended = true;
      return at;
    }
    if (count != cells.columns.length) {
      return malformed(cells, "row field count is " + count + ", expected " + cells.columns.length);
    }
    for (long[] spans : cells.columns) {
      if (to - at < Integer.BYTES) {
        return INCOMPLETE;
      }
      int length = Bytes.getInt(bytes, at);
      at += Integer.BYTES;
      if (length < -1) {
        return malformed(cells, "invalid field size");
      }
      if (length > to - at) {
        return INCOMPLETE;
      }
      spans[cells.rows] = length < 0 ? Spans.NULL : Spans.of(at, at + length);
      at += Math.max(0, length);
    }
    cells.lines[cells.rows++] = line++;
    return at;
  }

  private static int malformed(Cells cells, String problem) {
    if (cells.rows > 0) {
      return INCOMPLETE;
    }
    throw new WinnowException(SqlState.BAD_FILE, problem);
  }
}
