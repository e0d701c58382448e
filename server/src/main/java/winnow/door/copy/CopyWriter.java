package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.ColumnPrinter;
import winnow.base.value.ValueWriter;

/** Writes rows in a COPY format. */
public final class CopyWriter implements RowFormat {
  /** The letters that stand for the control characters from backspace to carriage return. */
  static final String CONTROL_LETTERS = "btnvfr";

  private final CopyOptions options;
  private final List<String> names;
  private final boolean csv;
  private final byte[] nullText;
  private final boolean[] forceQuote;
  private final boolean[] alwaysBare;
  private final boolean[] special = new boolean[256];
  private final IntFunction<ValueWriter> writers;

  /** Whether values that a loader would doubt are put in quotes too. */
  private final boolean forFile;

  /** Only then can a row have the header's words. */
  private final boolean allText;

  private byte[] headerLine = new byte[0];
  private long headerLetters;

  public CopyWriter(CopyOptions options, List<Field> fields, ZoneId zone) {
    this.options = options;
    names = fields.stream().map(Field::name).toList();
    allText = fields.stream().allMatch(field -> field.type().kind().isText());
    csv = options.format() == CopyOptions.Format.CSV;
    nullText = options.nullText().getBytes(UTF_8);
    if (options.quoting() == CopyOptions.Quoting.NOWHERE) {
      throw new WinnowException(SqlState.NOT_SUPPORTED, "COPY TO cannot write with quoting none");
    }
    forFile = options.quoting() != CopyOptions.Quoting.ANYWHERE;
    forceQuote = CopyOptions.covered(options.forceQuote(), names);
    writers =
        column ->
            binary()
                ? ValueWriter.binary(fields.get(column).type())
                : ValueWriter.text(fields.get(column).type(), zone);
    special[options.delimiter()] = true;
    special[csv ? options.quote() : '\\'] = true;
    for (int c = '\b'; c <= '\r'; c++) {
      special[c] |= !csv || CopyOptions.isLineEnd(c);
    }
    boolean usual =
        ",;|\t".indexOf(options.delimiter()) >= 0
            && options.quote() == '"'
            && (nullText.length == 0 || !csv);
    alwaysBare = new boolean[names.size()];
    for (int column = 0; column < alwaysBare.length; column++) {
      Kind kind = fields.get(column).type().kind();
      alwaysBare[column] = usual && !forceQuote[column] && !kind.isText() && kind != Kind.BYTEA;
    }
  }

  public boolean binary() {
    return options.format() == CopyOptions.Format.BINARY;
  }

  /** Writes what comes before the rows, which may be nothing. */
  public void writeStart(ByteSink out) {
    if (binary()) {
      out.put(BinarySplitter.SIGNATURE);
      out.putLong(0);
    } else if (options.header() != CopyOptions.Header.NONE) {
      int lineStart = out.size();
      writeNames(false, out);
      headerLine = Arrays.copyOfRange(out.array(), lineStart, out.size());
      headerLetters = letters(headerLine, 0, headerLine.length);
      // Without quotes, a loader would take a space after each delimiter for padding.
      if (forFile && names.stream().skip(1).allMatch(name -> name.startsWith(" "))) {
        out.truncate(lineStart);
        writeNames(true, out);
      }
    }
  }

  private void writeNames(boolean quotedAfterFirst, ByteSink out) {
    for (int column = 0; column < names.size(); column++) {
      int start = out.size();
      out.putText(names.get(column));
      boolean nullMark = forFile && Doubts.isNullMark(out.array(), start, out.size());
      protect(start, nullMark || (quotedAfterFirst && column > 0), out);
      endValue(column, out);
    }
  }

  /** It comes after {@link #writeStart}. */
  @Override
  public Printer of(Batch batch) {
    if (binary()) {
      return RowFormat.withLengths(names.size(), writers).of(batch);
    }
    ColumnPrinter[] values = ColumnPrinter.of(batch, names.size(), writers);
    return (row, out) -> writeRow(values, row, out);
  }

  private void writeRow(ColumnPrinter[] values, int row, ByteSink out) {
    int start = out.size();
    writeLine(values, row, 0, out);
    if (!forFile || names.size() == 1) {
      return;
    }
    // Between tabs, a load doubts needless quotes unless every value has them.
    int marks = options.delimiter() == ',' ? 1 : names.size();
    int quoted =
        mayBeRows(out.array(), start, out.size())
            ? names.size()
            : mayBeHeader(out.array(), start, out.size()) ? marks : 0;
    if (quoted > 0) {
      out.truncate(start);
      writeLine(values, row, quoted, out);
    }
  }

  /** Whether a line could be taken for the header in any order or spelling. */
  private boolean mayBeHeader(byte[] bytes, int from, int to) {
    return Arrays.equals(bytes, from, to, headerLine, 0, headerLine.length)
        || (allText
            && to - from <= 2 * headerLine.length
            && letters(bytes, from, to) == headerLetters);
  }

  /** Whether a line between tabs could be taken for several rows. */
  private boolean mayBeRows(byte[] bytes, int from, int to) {
    return options.quoting() == CopyOptions.Quoting.UNSTATED
        && RowScanner.count(bytes, from, to, options.delimiter()) >= 2 * (names.size() - 1)
        && RowScanner.count(bytes, from, to, '\n') + RowScanner.count(bytes, from, to, '\r') > 1;
  }

  /** A hash of the letters and digits, whatever their order and case. */
  private static long letters(byte[] line, int from, int to) {
    long hash = 0;
    for (int at = from; at < to; at++) {
      if (line[at] < 0 || Character.isLetterOrDigit(line[at])) {
        hash += Long.rotateLeft((line[at] | ' ') * 0x9e3779b97f4a7c15L, line[at] | ' ');
      }
    }
    return hash;
  }

  /** Gives quotes to the first {@code needless} values that would have none. */
  private void writeLine(ColumnPrinter[] values, int row, int needless, ByteSink out) {
    int left = needless;
    for (int column = 0; column < forceQuote.length; column++) {
      ColumnPrinter value = values[column];
      if (value.isNull(row)) {
        out.put(nullText);
      } else {
        int start = out.size();
        value.write(row, out);
        int end = out.size();
        if (!alwaysBare[column]) {
          protect(start, forceQuote[column] || (forFile && isDoubtful(out, start)), out);
        }
        if (left > 0 && out.size() == end) {
          protect(start, true, out);
          left--;
        }
      }
      endValue(column, out);
    }
  }

  /** Writes what comes after the rows, which may be nothing. */
  public void writeEnd(ByteSink out) {
    if (binary()) {
      out.putShort(-1);
    }
  }

  private boolean isDoubtful(ByteSink out, int start) {
    return Doubts.about(out.array(), start, out.size())
        || (options.quoting() == CopyOptions.Quoting.UNSTATED
            && Doubts.mayBeEscaped(out.array(), start, out.size()));
  }

  private void endValue(int column, ByteSink out) {
    out.put(column == forceQuote.length - 1 ? '\n' : options.delimiter());
  }

  /** Quotes or escapes the value just written, if a reader would mistake it. */
  private void protect(int start, boolean forced, ByteSink out) {
    byte[] bytes = out.array();
    int end = out.size();
    boolean needed = forced;
    for (int at = start; at < end; at++) {
      needed |= special[bytes[at] & 0xff];
    }
    if (!needed && !(csv && looksLikeNullOrEnd(bytes, start, end))) {
      return;
    }
    byte[] value = Arrays.copyOfRange(bytes, start, end);
    out.truncate(start);
    if (csv) {
      quote(value, out);
    } else {
      escape(value, out);
    }
  }

  private boolean looksLikeNullOrEnd(byte[] bytes, int from, int to) {
    return (to - from == nullText.length && Arrays.equals(bytes, from, to, nullText, 0, to - from))
        || (names.size() == 1 && to - from == 2 && bytes[from] == '\\' && bytes[from + 1] == '.');
  }

  private void quote(byte[] value, ByteSink out) {
    out.put(options.quote());
    for (byte c : value) {
      if (c == options.quote() || c == options.escape()) {
        out.put(options.escape());
      }
      out.put(c);
    }
    out.put(options.quote());
  }

  private void escape(byte[] value, ByteSink out) {
    for (byte c : value) {
      if (special[c & 0xff]) {
        out.put('\\');
      }
      out.put(c >= '\b' && c <= '\r' ? CONTROL_LETTERS.charAt(c - '\b') : c);
    }
  }
}
