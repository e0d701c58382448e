package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.Spans;
import winnow.base.value.Texts;
import winnow.door.copy.CopyOptions.Quoting;

/**
 * Splits CSV and PostgreSQL's text format into a table's rows. The delimiters of a usual row are
 * found by {@link Marks}; any other row is left to the {@link RowScanner}.
 */
final class LineSplitter implements RowSplitter {
  private static final int OUT_OF_MARKS = -2;
  private static final int INCOMPLETE = -1;

  private record KeyColumn(int place, KeyCheck check) {}

  private final List<String> columns;
  private final List<KeyColumn> keys = new ArrayList<>();
  private final boolean csv;
  private final byte delimiter;
  private final byte quote;
  private final byte escape;
  private final byte special;
  private final int nullBytes;
  private final Marks marks;
  private final RowScanner scanner;
  private final Quoting quoting;
  private final boolean[] forceNull;
  private final boolean[] forceNotNull;

  /**
   * In a file, the columns of which "" is no value, and so NULL. Some programs quote every value.
   */
  private final BitSet neverEmpty = new BitSet(0);

  private final boolean emptyIsNull;
  private final boolean slow;
  private final boolean hasHeader;

  /**
   * Whether a byte order mark before a row begins another file. In PostgreSQL's forms it is text.
   */
  private final boolean mayBeJoined;

  /** The header, if no row may look like it. */
  private final @Nullable HeaderLine notAgain;

  private final @Nullable FileWatcher watcher;

  /** Whether the rows of a file end with the delimiter, as its first has shown. */
  private @Nullable Boolean endWithDelimiter;

  private boolean spaced;
  private long line;
  private boolean ended;

  LineSplitter(
      CopyOptions options,
      RowScanner scanner,
      Target target,
      long firstLine,
      @Nullable HeaderLine notAgain,
      @Nullable FileWatcher watcher) {
    this.watcher = watcher;
    this.notAgain = notAgain;
    this.scanner = scanner;
    quoting = options.quoting();
    columns = target.names();
    csv = options.format() == CopyOptions.Format.CSV;
    delimiter = options.delimiter();
    quote = options.quote();
    escape = csv ? options.escape() : (byte) '\\';
    special = csv ? quote : escape;
    nullBytes = options.nullText().getBytes(UTF_8).length;
    marks = new Marks(delimiter, special);
    forceNull = CopyOptions.covered(options.forceNull(), columns);
    forceNotNull = CopyOptions.covered(options.forceNotNull(), columns);
    emptyIsNull = nullBytes == 0 && options.forceNotNull().isEmpty();
    slow =
        quoting == Quoting.UNSTATED
            || quoting == Quoting.NOWHERE
            || notAgain != null
            || watcher != null
            || !options.forceNull().isEmpty()
            || !options.forceNotNull().isEmpty();
    hasHeader = options.header() != CopyOptions.Header.NONE;
    mayBeJoined = csv && quoting != Quoting.ANYWHERE;
    line = firstLine;
    for (int place = 0; place < target.width(); place++) {
      Kind kind = target.field(place).type().kind();
      neverEmpty.set(place, watcher != null && !kind.isText() && kind != Kind.BYTEA);
      KeyCheck check = target.keyCheck(target.position(place));
      if (check != null) {
        keys.add(new KeyColumn(place, check));
      }
    }
  }

  /** For a file whose header has shown that a space follows each delimiter. */
  void dropSpaces() {
    spaced = true;
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public int split(byte[] bytes, int from, int to, boolean last, Cells cells) {
    int at = from;
    if (!slow) {
      cells.ascii &= marks.find(bytes, from, to);
    }
    while (at < to && cells.makeRoom(at - from, to - at)) {
      if (mayBeJoined && Doubts.beginsWithByteOrderMark(bytes, at, to)) {
        if (!hasHeader) {
          at += Doubts.BYTE_ORDER_MARK_BYTES;
          continue;
        } else if (cells.rows > 0) {
          break;
        }
        throw new WinnowException(
            SqlState.BAD_FILE,
            "the line begins with a byte order mark, and so may be the header of another file",
            "Send each file by itself. If the mark is part of the value, put the value in quotes.");
      }
      int next = slow || ended || bytes[at] == '\\' ? INCOMPLETE : plainRow(bytes, at, to, cells);
      if (next < 0) {
        next = anyRow(bytes, at, to, last, cells);
        if (next == INCOMPLETE) {
          break;
        }
      } else if (!keys.isEmpty()) {
        requireKeysOfPlainRow(bytes, at, cells);
      }
      at = next;
    }
    return at;
  }

  /** Decodes the line that was just scanned into {@code names}, and says where the next begins. */
  int header(byte[] bytes, int from, List<String> names) {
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
    marks.skipTo(from);
    int next = bareRow(bytes, from, to, cells);
    while (next < 0
        && (next = quotedRow(bytes, from, to, cells)) == OUT_OF_MARKS
        && marks.canFindMore(from, to)) {
      cells.ascii &= marks.find(bytes, from, to);
    }
    return next;
  }

  private void requireKeysOfPlainRow(byte[] bytes, int rowStart, Cells cells) {
    // An error is reported for the current line, and the row has been counted already.
    line--;
    for (KeyColumn key : keys) {
      long span = cells.columns[key.place][cells.rows - 1];
      if (span != Spans.NULL) {
        int from = Spans.from(span);
        key.check.require(
            bytes,
            from,
            Spans.to(span),
            KeyCheck.Written.inCsv(from > rowStart && bytes[from - 1] != delimiter));
      }
    }
    line++;
  }

  /** For a row without quotes or escapes. */
  private int bareRow(byte[] bytes, int from, int to, Cells cells) {
    int[] places = marks.places;
    long[][] spans = cells.columns;
    int first = marks.next;
    int last = spans.length - 1;
    if (first + last >= marks.count) {
      return INCOMPLETE;
    }
    int row = cells.rows;
    int start = from;
    for (int column = 0; column < last; column++) {
      int stop = places[first + column];
      if (bytes[stop] != delimiter) {
        return INCOMPLETE;
      }
      spans[column][row] = span(bytes, start, stop);
      start = stop + 1;
    }
    spans[last][row] = span(bytes, start, places[first + last]);
    return endRow(bytes, first + last, to, cells);
  }

  private long span(byte[] bytes, int from, int to) {
    return to - from == nullBytes && (nullBytes == 0 || scanner.isNullText(bytes, from, to))
        ? Spans.NULL
        : Spans.of(from, to);
  }

  /** Counts the row if this mark ends its line, and says where the next begins. */
  private int endRow(byte[] bytes, int mark, int to, Cells cells) {
    int stop = marks.places[mark];
    int newline = bytes[stop] == '\r' ? stop + 1 : stop;
    if (newline >= to || bytes[newline] != '\n') {
      return INCOMPLETE;
    }
    marks.next = mark + 1;
    cells.lines[cells.rows++] = line++;
    return newline + 1;
  }

  private int quotedRow(byte[] bytes, int from, int to, Cells cells) {
    int[] places = marks.places;
    long[][] spans = cells.columns;
    int column = 0;
    int start = from;
    int marksInValue = 0;
    int escaped = -1;
    boolean encoded = false;
    for (int mark = marks.next; ; mark++) {
      int stop = places[mark];
      if (stop == Marks.NO_MORE) {
        return OUT_OF_MARKS;
      }
      byte c = bytes[stop];
      if (c == special) {
        marksInValue++;
        escaped = stop == escaped ? -1 : stop + 1;
        continue;
      }
      boolean inValue = marksInValue > 0 && (csv ? marksInValue % 2 == 1 : stop == escaped);
      if (c != delimiter && (inValue || column < spans.length - 1)) {
        return INCOMPLETE;
      }
      if (inValue) {
        continue;
      }
      long span = span(bytes, start, stop);
      if (marksInValue > 0 && span != Spans.NULL) {
        boolean around =
            csv && marksInValue == 2 && bytes[start] == quote && bytes[stop - 1] == quote;
        if ((csv && escape != quote) || (!around && quoting != Quoting.ANYWHERE)) {
          return INCOMPLETE;
        }
        span = around ? Spans.of(start + 1, stop - 1) : ~span;
        encoded |= !around;
      }
      spans[column][cells.rows] = span;
      if (++column == spans.length) {
        int next = endRow(bytes, mark, to, cells);
        if (encoded && next != INCOMPLETE) {
          decodeInverted(bytes, cells);
        }
        return next;
      }
      start = stop + 1;
      marksInValue = 0;
    }
  }

  /** Decodes the values of the newest row whose spans are inverted. */
  private void decodeInverted(byte[] bytes, Cells cells) {
    for (long[] spans : cells.columns) {
      long span = ~spans[cells.rows - 1];
      if (span >= 0) {
        int from = Spans.from(span);
        spans[cells.rows - 1] = Spans.of(from, scanner.decode(bytes, from, Spans.to(span)));
        cells.ascii &= csv;
      }
    }
  }

  private int anyRow(byte[] bytes, int from, int to, boolean last, Cells cells) {
    try {
      if (!scanner.scan(bytes, from, to, last)) {
        return INCOMPLETE;
      }
      if (!isPassedOver(bytes, from)) {
        if (spaced) {
          scanner.dropSpaces(bytes);
        }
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
    if (watcher != null && emptyIsNull && length > 0 && length == scanner.values() - 1) {
      // Only delimiters, which spreadsheets write for an empty row. It would have no key.
      return true;
    }
    if (quoting != Quoting.ANYWHERE) {
      return columns.size() > 1 && scanner.isBlank(bytes);
    }
    boolean passed =
        ended ? length == 0 : length == 2 && bytes[from] == '\\' && bytes[from + 1] == '.';
    ended |= passed;
    return passed;
  }

  private void requireRow(byte[] bytes, int from) {
    if (ended || !hasRightWidth()) {
      throw malformed(bytes, from, scanner.end());
    }
    scanner.requireClearNulls(bytes);
    if (notAgain != null) {
      notAgain.refuseRepeat(scanner, bytes);
    }
    for (KeyColumn key : keys) {
      int quotes = scanner.isQuoted(key.place) ? 1 : 0;
      key.check.require(
          bytes,
          scanner.start(key.place) + quotes,
          scanner.end(key.place) - quotes,
          KeyCheck.Written.inCsv(quotes > 0));
    }
  }

  private boolean hasRightWidth() {
    int width = columns.size();
    boolean oneMore =
        watcher != null
            && scanner.values() == width + 1
            && scanner.start(width) == scanner.end(width);
    if (endWithDelimiter == null) {
      endWithDelimiter = oneMore;
    }
    return endWithDelimiter ? oneMore : scanner.values() == width;
  }

  private void add(byte[] bytes, Cells cells) {
    for (int column = 0; column < cells.columns.length; column++) {
      boolean bareNull = scanner.isNull(bytes, column);
      scanner.decode(bytes, column);
      boolean isNull =
          bareNull ? !forceNotNull[column] : forceNull[column] && scanner.isNull(bytes, column);
      isNull |= scanner.start(column) == scanner.end(column) && neverEmpty.get(column);
      cells.columns[column][cells.rows] =
          isNull ? Spans.NULL : Spans.of(scanner.start(column), scanner.end(column));
    }
    if (watcher != null) {
      watcher.row(line, scanner, bytes, column -> cells.columns[column][cells.rows] == Spans.NULL);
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
                : values == columns.size()
                    ? "the first row ends with an extra delimiter, and this one does not"
                    : "missing data for column \"" + columns.get(values) + "\"";
    String hint =
        from == to
            ? "The line is empty."
            : values == 1 && !ended ? "Check the FORMAT and the DELIMITER." : null;
    return new WinnowException(
        SqlState.BAD_FILE, problem + ": " + Bytes.quoted(bytes, from, to), hint);
  }
}
