package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;

/**
 * Splits CSV and PostgreSQL's text format. A usual row is scanned 64 bytes at a time; any other is
 * first measured and then decoded, byte by byte.
 */
final class LineSplitter implements RowSplitter {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long LOW_BITS = ~HIGH_BITS;
  private static final long GATHER_HIGH_BITS = 0x0002040810204081L;
  private static final int INCOMPLETE = -1;

  private final List<String> columns;
  private final boolean csv;
  private final byte delimiter;
  private final byte quote;
  private final byte escape;
  private final byte[] nullText;
  private final boolean[] forceNull;
  private final boolean[] forceNotNull;
  private final boolean forced;
  private long line;
  private boolean ended;

  /** The bytes that {@link #marks} has looked at, or-ed together. */
  private long seen;

  /** Left by {@link #measure}: the row's values, its lines, and where the next row begins. */
  private int values;

  private int linesInRow;
  private int nextRow;

  /** Left by the decoders: where the decoded value ends. */
  private int decodedEnd;

  LineSplitter(CopyOptions options, List<String> columns, long firstLine) {
    this.columns = columns;
    csv = options.format() == CopyOptions.Format.CSV;
    delimiter = options.delimiter();
    quote = options.quote();
    escape = csv ? options.escape() : (byte) '\\';
    nullText = options.nullText().getBytes(UTF_8);
    forceNull = CopyOptions.covered(options.forceNull(), columns);
    forceNotNull = CopyOptions.covered(options.forceNotNull(), columns);
    forced = !options.forceNull().isEmpty() || !options.forceNotNull().isEmpty();
    line = firstLine;
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public int split(byte[] bytes, int from, int to, boolean last, Cells cells) {
    seen = 0;
    int at = from;
    while (at < to && cells.makeRoom()) {
      int next = forced || ended || bytes[at] == '\\' ? INCOMPLETE : plainRow(bytes, at, to, cells);
      if (next == INCOMPLETE) {
        next = anyRow(bytes, at, to, last, cells);
        if (next == INCOMPLETE) {
          break;
        }
      }
      at = next;
    }
    cells.ascii &= (seen & HIGH_BITS) == 0;
    return at;
  }

  /**
   * Decodes a line with any number of values into {@code names}.
   *
   * @return where the next line begins, or a negative number if this one is not whole yet
   */
  int header(byte[] bytes, int from, int to, boolean last, List<String> names) {
    int end = measure(bytes, from, to, last);
    if (end == INCOMPLETE) {
      return INCOMPLETE;
    }
    for (int at = from; at <= end; ) {
      int stop = csv ? decodeCsv(bytes, at, end) : decodeText(bytes, at, end);
      names.add(new String(bytes, at, decodedEnd - at, UTF_8));
      at = stop + 1;
    }
    line += linesInRow;
    return nextRow;
  }

  /** Takes a whole row of the right width that lies on one line. Otherwise it changes no byte. */
  private int plainRow(byte[] bytes, int from, int to, Cells cells) {
    int[] starts = cells.starts;
    int[] ends = cells.ends;
    int cell = cells.rows * cells.width;
    int lastCell = cell + cells.width - 1;
    byte special = csv ? quote : escape;
    int start = from;
    int marksInValue = 0;
    int escaped = -1;
    boolean encoded = false;
    for (int at = from; at < to; at += Long.SIZE) {
      for (long found = marks(bytes, at, special); found != 0; found &= found - 1) {
        int stop = at + Long.numberOfTrailingZeros(found);
        byte c = bytes[stop];
        if (stop >= to) {
          return INCOMPLETE;
        }
        if (c == special) {
          marksInValue++;
          escaped = stop == escaped ? -1 : stop + 1;
          continue;
        }
        if (marksInValue > 0 && (csv ? marksInValue % 2 == 1 : stop == escaped)) {
          if (c != delimiter) {
            return INCOMPLETE;
          }
          continue;
        }
        int next = stop + 1;
        if (cell < lastCell) {
          if (c != delimiter) {
            return INCOMPLETE;
          }
        } else if (c == '\r' && next < to && bytes[next] == '\n') {
          next++;
        } else if (c != '\n') {
          return INCOMPLETE;
        }
        starts[cell] = start;
        ends[cell] = stop;
        if (stop - start == nullText.length && isNullText(bytes, start, stop)) {
          starts[cell] = Cells.NULL;
        } else if (marksInValue > 0) {
          if (csv && escape != quote) {
            return INCOMPLETE;
          }
          if (csv && marksInValue == 2 && bytes[start] == quote && bytes[stop - 1] == quote) {
            starts[cell]++;
            ends[cell]--;
          } else {
            ends[cell] = ~stop;
            encoded = true;
          }
        }
        if (cell++ == lastCell) {
          if (encoded) {
            decodeMarked(bytes, cells);
          }
          cells.lines[cells.rows++] = line++;
          return next;
        }
        start = next;
        marksInValue = 0;
      }
    }
    return INCOMPLETE;
  }

  /** Decodes the values of the newest row whose ends are inverted. */
  private void decodeMarked(byte[] bytes, Cells cells) {
    for (int cell = cells.rows * cells.width, end = cell + cells.width; cell < end; cell++) {
      if (cells.ends[cell] < 0) {
        if (csv) {
          cells.ends[cell] = unquote(bytes, cells.starts[cell], ~cells.ends[cell]);
        } else {
          decodeText(bytes, cells.starts[cell], ~cells.ends[cell]);
          cells.ends[cell] = decodedEnd;
          cells.ascii = false;
        }
      }
    }
  }

  /**
   * Removes the quotes of a value in which they are escaped by doubling, and returns its new end. A
   * quote stays if it opens just where one closed. JSON has too many for a branch on each.
   */
  private int unquote(byte[] bytes, int from, int to) {
    int out = from;
    int inside = 0;
    int justClosed = 0;
    for (int at = from; at < to; at++) {
      byte c = bytes[at];
      int isQuote = (((c ^ quote) & 0xff) - 1) >>> 31;
      bytes[out] = c;
      out += (isQuote ^ 1) | justClosed;
      justClosed = isQuote & inside;
      inside ^= isQuote;
    }
    return out;
  }

  /** A bit for each of 64 bytes that is a delimiter, the special byte or a control character. */
  private long marks(byte[] bytes, int from, byte special) {
    long delimiters = ONES * delimiter;
    long specials = ONES * special;
    long marks = 0;
    long all = 0;
    for (int at = 0; at < Long.SIZE; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, from + at);
      all |= word;
      long low = word & LOW_BITS;
      // Each sum carries into a byte's high bit unless the byte is the one sought.
      long ordinary =
          ((low ^ delimiters) + LOW_BITS)
              & ((low ^ specials) + LOW_BITS)
              & (low + ONES * (0x80 - '\r' - 1));
      marks |= (((~(ordinary | word) & HIGH_BITS) * GATHER_HIGH_BITS) >>> 56) << at;
    }
    seen |= all;
    return marks;
  }

  private int anyRow(byte[] bytes, int from, int to, boolean last, Cells cells) {
    // With rows before it, a row that is not whole, or is malformed, is left for the next call.
    int end = measure(bytes, from, to, last && cells.rows == 0);
    if (end == INCOMPLETE) {
      return INCOMPLETE;
    }
    if (ended ? end == from : end - from == 2 && bytes[from] == '\\' && bytes[from + 1] == '.') {
      ended = true;
      line++;
      return nextRow;
    }
    if (ended || values != cells.width) {
      if (cells.rows > 0) {
        return INCOMPLETE;
      }
      throw malformed(bytes, from, end);
    }
    int cell = cells.rows * cells.width;
    for (int column = 0, at = from; column < cells.width; column++, cell++) {
      boolean bareNull = isBareNull(bytes, at, end);
      int stop = csv ? decodeCsv(bytes, at, end) : decodeText(bytes, at, end);
      boolean isNull =
          bareNull ? !forceNotNull[column] : forceNull[column] && isNullText(bytes, at, decodedEnd);
      cells.starts[cell] = isNull ? Cells.NULL : at;
      cells.ends[cell] = decodedEnd;
      at = stop + 1;
    }
    cells.ascii = false;
    cells.lines[cells.rows++] = line;
    line += linesInRow;
    return nextRow;
  }

  private WinnowException malformed(byte[] bytes, int from, int to) {
    String problem =
        ended
            ? "data after the end-of-data marker \\."
            : values > columns.size()
                ? "extra data after last expected column"
                : "missing data for column \"" + columns.get(values) + "\"";
    String hint =
        from == to
            ? "The line is empty."
            : values == 1 && !ended ? "Check the FORMAT and the DELIMITER." : null;
    return new WinnowException(
        SqlState.BAD_FILE, problem + ": " + Bytes.quoted(bytes, from, to), hint);
  }

  /** Where the row that begins at {@code from} ends, before its line end. */
  private int measure(byte[] bytes, int from, int to, boolean last) {
    values = 1;
    linesInRow = 1;
    boolean quoted = false;
    for (int at = from; at < to; at++) {
      byte c = bytes[at];
      if (csv ? quoted && escapes(bytes, at, to) : c == escape) {
        at++;
      } else if (csv && c == quote) {
        quoted = !quoted;
      } else if (quoted) {
        linesInRow += c == '\n' ? 1 : 0;
      } else if (c == delimiter) {
        values++;
      } else if (CopyOptions.isLineEnd(c)) {
        if (c == '\r' && at + 1 == to && !last) {
          return INCOMPLETE;
        }
        nextRow = c == '\r' && at + 1 < to && bytes[at + 1] == '\n' ? at + 2 : at + 1;
        return at;
      }
    }
    if (last && quoted) {
      throw new WinnowException(
          SqlState.BAD_FILE, "unterminated CSV quoted field: " + Bytes.quoted(bytes, from, to));
    }
    nextRow = to;
    return last ? to : INCOMPLETE;
  }

  private boolean escapes(byte[] bytes, int at, int to) {
    return bytes[at] == escape
        && at + 1 < to
        && (bytes[at + 1] == quote || bytes[at + 1] == escape);
  }

  /** Decodes one value in place, and returns the position of the delimiter or row end after it. */
  private int decodeCsv(byte[] bytes, int from, int rowEnd) {
    int out = from;
    int at = from;
    for (boolean quoted = false; at < rowEnd && (quoted || bytes[at] != delimiter); at++) {
      if (quoted && escapes(bytes, at, rowEnd)) {
        bytes[out++] = bytes[++at];
      } else if (bytes[at] == quote) {
        quoted = !quoted;
      } else {
        bytes[out++] = bytes[at];
      }
    }
    decodedEnd = out;
    return at;
  }

  /** As {@link #decodeCsv}. */
  private int decodeText(byte[] bytes, int from, int rowEnd) {
    int out = from;
    int at = from;
    while (at < rowEnd && bytes[at] != delimiter) {
      int c = bytes[at++];
      if (c == escape && at < rowEnd) {
        c = bytes[at++];
        if (c >= '0' && c <= '7') {
          c -= '0';
          for (int more = 2; more > 0 && at < rowEnd && (bytes[at] & ~7) == '0'; more--) {
            c = c * 8 + bytes[at++] - '0';
          }
        } else if (c == 'x' && at < rowEnd && HexFormat.isHexDigit(bytes[at])) {
          c = HexFormat.fromHexDigit(bytes[at++]);
          if (at < rowEnd && HexFormat.isHexDigit(bytes[at])) {
            c = c * 16 + HexFormat.fromHexDigit(bytes[at++]);
          }
        } else if (CopyWriter.CONTROL_LETTERS.indexOf(c) >= 0) {
          c = '\b' + CopyWriter.CONTROL_LETTERS.indexOf(c);
        }
      }
      bytes[out++] = (byte) c;
    }
    decodedEnd = out;
    return at;
  }

  private boolean isBareNull(byte[] bytes, int from, int rowEnd) {
    int end = from + nullText.length;
    return end <= rowEnd
        && (end == rowEnd || bytes[end] == delimiter)
        && isNullText(bytes, from, end);
  }

  private boolean isNullText(byte[] bytes, int from, int to) {
    return Arrays.equals(bytes, from, to, nullText, 0, nullText.length);
  }
}
