package winnow.tools.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.value.ByteSink;

/**
 * Writes a line of delimited text in COPY's text form without making strings, if no value needs
 * restating. It declines any line in doubt, which is then parsed and checked in full.
 */
final class PlainLines {
  /** The most bytes that a character, or an empty value with its delimiter, becomes. */
  private static final int GROWTH = 3;

  private final RowEncoder encoder;
  private final RowEncoder.@Nullable Source[] sources;
  private final char delimiter;
  private final byte @Nullable [] nullText;
  private final byte @Nullable [] firstName;
  private final Span value = new Span();
  private byte[] row = new byte[0];
  private int size;

  /**
   * Lines have {@code width} values. One that starts with {@code firstName} may be a header again.
   */
  PlainLines(
      RowEncoder encoder,
      int width,
      char delimiter,
      @Nullable String nullText,
      @Nullable String firstName) {
    this.encoder = encoder;
    this.sources = new RowEncoder.Source[width];
    Arrays.setAll(sources, encoder::source);
    this.delimiter = delimiter;
    this.nullText = nullText == null ? null : nullText.getBytes(UTF_8);
    this.firstName = firstName == null ? null : firstName.getBytes(UTF_8);
  }

  /** Returns where the next line begins, or -1 and writes nothing. */
  int write(char[] text, int from, int to, ByteSink out) {
    row = row.length > GROWTH * text.length ? row : new byte[GROWTH * (text.length + 1)];
    size = 0;
    boolean filled = false;
    boolean gaps = false;
    boolean perhapsTotals = false;
    int at = from;
    for (int cell = 0; cell < sources.length; cell++) {
      boolean quoted = at < to && text[at] == '"';
      value.start = size;
      at = quoted ? copyQuoted(text, at + 1, to) : copy(text, at, to, delimiter);
      if (at >= to || (text[at] == delimiter) != (cell + 1 < sources.length)) {
        return -1;
      }
      at++;
      boolean isNull = !quoted && (value.length() == 0 || value.is(nullText));
      gaps |= isNull || value.length() == 0;
      filled |= !isNull && value.length() > 0 && row[value.start] > ' ';
      perhapsTotals |= cell == 0 && CsvRecords.mayNameTotals(value);
      if ((cell == 0 && isFirstName(isNull)) || !finish(sources[cell], isNull)) {
        return -1;
      }
    }
    at += text[at - 1] == '\r' && at < to && text[at] == '\n' ? 1 : 0;
    if (text[at - 1] != '\n' || !filled || (gaps && perhapsTotals)) {
      return -1;
    }
    row[size - 1] = '\n';
    out.put(row, 0, size);
    return at;
  }

  private boolean isFirstName(boolean isNull) {
    return firstName != null && (isNull ? firstName.length == 0 : value.is(firstName));
  }

  private boolean finish(RowEncoder.@Nullable Source source, boolean isNull) {
    if (source == null) {
      size = value.start;
      return isNull || encoder.skipsUnknown();
    }
    if (isNull) {
      size = value.start;
      row[size++] = '\\';
      row[size++] = 'N';
    } else if (!encoder.isPlain(source, value)) {
      return false;
    }
    row[size++] = '\t';
    return true;
  }

  /** Returns the position after the closing quote, or {@code to} to decline. */
  private int copyQuoted(char[] text, int from, int to) {
    int at = copy(text, from, to, '"');
    while (at + 1 < to && text[at] == '"' && text[at + 1] == '"') {
      row[size++] = '"';
      at = copy(text, at + 2, to, '"');
    }
    return at < to && text[at] == '"' ? at + 1 : to;
  }

  /** Copies as UTF-8, up to {@code stop} or a character that is not plain. Returns its position. */
  private int copy(char[] text, int from, int to, char stop) {
    byte[] bytes = row;
    int out = size;
    int at = from;
    for (; at < to; at++) {
      char c = text[at];
      if (c == stop || c < ' ' || c == '\\') {
        break;
      } else if (c < 0x80) {
        bytes[out++] = (byte) c;
      } else if (c < 0x800) {
        bytes[out++] = (byte) (0xc0 | (c >> 6));
        bytes[out++] = (byte) (0x80 | (c & 0x3f));
      } else if (Character.isSurrogate(c)) {
        break;
      } else {
        bytes[out++] = (byte) (0xe0 | (c >> 12));
        bytes[out++] = (byte) (0x80 | ((c >> 6) & 0x3f));
        bytes[out++] = (byte) (0x80 | (c & 0x3f));
      }
    }
    size = out;
    return at;
  }

  /** The newest value, a character for each of its bytes. */
  private final class Span implements CharSequence {
    private int start;

    boolean is(byte @Nullable [] other) {
      return other != null && Arrays.equals(row, start, size, other, 0, other.length);
    }

    @Override
    public int length() {
      return size - start;
    }

    @Override
    public char charAt(int index) {
      return (char) (row[start + index] & 0xff);
    }

    @Override
    public CharSequence subSequence(int from, int to) {
      return toString().subSequence(from, to);
    }

    @Override
    public String toString() {
      return new String(row, start, length(), ISO_8859_1);
    }
  }
}
