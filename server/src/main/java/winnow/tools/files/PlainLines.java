package winnow.tools.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.value.ByteSink;
import winnow.door.copy.Doubts;

/**
 * Writes a scanned row in COPY's text form without making strings, if no value needs restating. It
 * declines any row in doubt, which is then checked in full.
 */
final class PlainLines {
  private final ScannedRows row;
  private final RowEncoder encoder;
  private final RowEncoder.@Nullable Source[] sources;
  private final byte @Nullable [] firstName;
  private final Span value = new Span();

  /**
   * Rows have {@code width} values. One that starts with {@code firstName} may be a header again.
   */
  PlainLines(ScannedRows row, RowEncoder encoder, int width, @Nullable String firstName) {
    this.row = row;
    this.encoder = encoder;
    this.sources = new RowEncoder.Source[width];
    Arrays.setAll(sources, encoder::source);
    this.firstName = firstName == null ? null : firstName.getBytes(UTF_8);
  }

  /** Returns false, having written nothing, to decline the current row. */
  boolean write(ByteSink out) {
    if (row.width() != sources.length || !row.isOneLine() || mayBeNoRow()) {
      return false;
    }
    int size = out.size();
    for (int cell = 0; cell < sources.length; cell++) {
      if (!write(cell, out)) {
        out.truncate(size);
        return false;
      }
    }
    out.array()[out.size() - 1] = '\n';
    return true;
  }

  /** Whether it may be blank, a row of totals, or the header. */
  private boolean mayBeNoRow() {
    int first = 0;
    while (first < sources.length && row.isNull(first)) {
      first++;
    }
    return first == sources.length
        || isDoubtful(first)
        || (firstName != null && row.is(0, firstName));
  }

  private boolean isDoubtful(int cell) {
    return Doubts.about(row.bytes(), row.start(cell), row.end(cell));
  }

  private boolean write(int cell, ByteSink out) {
    RowEncoder.Source source = sources[cell];
    if (source == null) {
      return row.isNull(cell) || encoder.skipsUnknown();
    }
    if (row.isNull(cell)) {
      out.put(RowEncoder.NULL);
    } else {
      value.from = row.start(cell);
      value.to = row.end(cell);
      if (source.field().type().kind().isText()
          ? source.key() && isDoubtful(cell)
          : !encoder.isPlain(source, value)) {
        return false;
      }
      RowEncoder.escape(row.bytes(), value.from, value.to, out);
    }
    out.put('\t');
    return true;
  }

  /** A value of the row, a character for each of its bytes. */
  private final class Span implements CharSequence {
    private int from;
    private int to;

    @Override
    public int length() {
      return to - from;
    }

    @Override
    public char charAt(int index) {
      return (char) (row.bytes()[from + index] & 0xff);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return toString().subSequence(start, end);
    }

    @Override
    public String toString() {
      return new String(row.bytes(), from, length(), ISO_8859_1);
    }
  }
}
