package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.Texts;
import winnow.door.copy.CopyOptions.Quoting;

/**
 * Splits CSV and PostgreSQL's text format into a table's rows. The delimiters of a usual row are
 * found 64 bytes at a time; any other row is left to the {@link RowScanner}.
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
  private final RowScanner scanner;
  private final Quoting quoting;
  private final boolean[] forceNull;
  private final boolean[] forceNotNull;
  private final boolean slow;
  private long line;
  private boolean ended;

  /** The bytes that {@link #marks} has looked at, or-ed together. */
  private long seen;

  LineSplitter(CopyOptions options, RowScanner scanner, List<String> columns, long firstLine) {
    this.scanner = scanner;
    quoting = options.quoting();
    this.columns = columns;
    csv = options.format() == CopyOptions.Format.CSV;
    delimiter = options.delimiter();
    quote = options.quote();
    escape = csv ? options.escape() : (byte) '\\';

    forceNull = CopyOptions.covered(options.forceNull(), columns);
    forceNotNull = CopyOptions.covered(options.forceNotNull(), columns);
    slow =
        quoting == Quoting.UNSTATED
            || quoting == Quoting.NOWHERE
            || !options.forceNull().isEmpty()
            || !options.forceNotNull().isEmpty();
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
      int next = slow || ended || bytes[at] == '\\' ? INCOMPLETE : plainRow(bytes, at, to, cells);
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
    if (!scanner.scan(bytes, from, to, last)) {
      return INCOMPLETE;
    }
    Texts.countCharacters(bytes, from, scanner.end());
    for (int value = 0; value < Math.min(scanner.values(), RowScanner.MAX_VALUES); value++) {
      scanner.decode(bytes, value);
      names.add(
          new String(
              bytes, scanner.start(value), scanner.end(value) - scanner.start(value), UTF_8));
    }
    line += scanner.lines();
    return scanner.next();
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
        if (scanner.isNullText(bytes, start, stop)) {
          starts[cell] = Cells.NULL;
        } else if (marksInValue > 0) {
          if (csv && escape != quote) {
            return INCOMPLETE;
          }
          if (csv && marksInValue == 2 && bytes[start] == quote && bytes[stop - 1] == quote) {
            starts[cell]++;
            ends[cell]--;
          } else if (quoting != Quoting.ANYWHERE) {
            return INCOMPLETE;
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
        cells.ends[cell] = scanner.decode(bytes, cells.starts[cell], ~cells.ends[cell]);
        cells.ascii &= csv;
      }
    }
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
    try {
      if (!scanner.scan(bytes, from, to, last)) {
        return INCOMPLETE;
      }
      if (!isPassedOver(bytes, from)) {
        requireRow(bytes, from);
        add(bytes, cells);
      }
    } catch (WinnowException malformed) {
      if (cells.rows == 0) {
        throw malformed;
      }
      // Left for the next call, after the rows before it.
      return INCOMPLETE;
    }
    line += scanner.lines();
    return scanner.next();
  }

  /** COPY's end marker, an empty line after it, or a blank one in a file with several columns. */
  private boolean isPassedOver(byte[] bytes, int from) {
    int length = scanner.end() - from;
    if (quoting != Quoting.ANYWHERE) {
      return columns.size() > 1
          && scanner.values() == 1
          && new String(bytes, from, length, UTF_8).isBlank();
    }
    boolean passed =
        ended ? length == 0 : length == 2 && bytes[from] == '\\' && bytes[from + 1] == '.';
    ended |= passed;
    return passed;
  }

  private void requireRow(byte[] bytes, int from) {
    if (ended || scanner.values() != columns.size()) {
      throw malformed(bytes, from, scanner.end());
    }
    for (int value = 0; quoting == Quoting.UNSTATED && value < columns.size(); value++) {
      if (Doubts.isNullMark(bytes, scanner.start(value), scanner.end(value))
          && !scanner.isNull(bytes, value)) {
        throw scanner.twoReadings(bytes, value, "could be NULL or text");
      }
    }
  }

  private void add(byte[] bytes, Cells cells) {
    for (int column = 0, cell = cells.rows * cells.width; column < cells.width; column++, cell++) {
      boolean bareNull = scanner.isNull(bytes, column);
      scanner.decode(bytes, column);
      boolean isNull =
          bareNull ? !forceNotNull[column] : forceNull[column] && scanner.isNull(bytes, column);
      cells.starts[cell] = isNull ? Cells.NULL : scanner.start(column);
      cells.ends[cell] = scanner.end(column);
    }
    cells.ascii = false;
    cells.lines[cells.rows++] = line;
  }

  private WinnowException malformed(byte[] bytes, int from, int to) {
    int values = scanner.values();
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
}
