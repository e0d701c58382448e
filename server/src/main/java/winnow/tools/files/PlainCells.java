package winnow.tools.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import winnow.base.value.ByteSink;
import winnow.door.copy.KeyCheck;

/** Writes values in COPY's text form without making strings, if they need no restating. */
final class PlainCells {
  /** How much text a reader gathers before it hands it on. */
  static final int BYTES_AT_ONCE = 1 << 17;

  private final RowEncoder encoder;
  private final RowEncoder.@Nullable Source[] sources;
  private final Span value = new Span();

  PlainCells(RowEncoder encoder, int width) {
    this.encoder = encoder;
    this.sources = new RowEncoder.Source[width];
    Arrays.setAll(sources, encoder::source);
  }

  /** Where a cell goes, if anywhere. */
  RowEncoder.@Nullable Source source(int cell) {
    return sources[cell];
  }

  static void writeNull(ByteSink out) {
    out.put(RowEncoder.NULL);
    out.put('\t');
  }

  /**
   * Returns false to decline a value.
   *
   * @param isNumber whether the file gives it as a number, and not as text
   */
  boolean write(
      RowEncoder.Source source, byte[] bytes, int from, int to, boolean isNumber, ByteSink out) {
    KeyCheck key = source.keyCheck();
    if (key != null && !key.isOrdinary(bytes, from, to)) {
      return false;
    }
    if (!source.field().type().kind().isText()) {
      value.bytes = bytes;
      value.from = from;
      value.to = to;
      if (!encoder.isPlain(source, value, isNumber)) {
        return false;
      }
    }
    RowEncoder.escape(bytes, from, to, out);
    out.put('\t');
    return true;
  }

  /** Has each cell written. If one is declined, it returns false, having written nothing. */
  boolean writeRow(IntPredicate writeCell, ByteSink out) {
    int size = out.size();
    for (int cell = 0; cell < sources.length; cell++) {
      if (!writeCell.test(cell)) {
        out.truncate(size);
        return false;
      }
    }
    out.array()[out.size() - 1] = '\n';
    return true;
  }

  /** A value, a character for each of its bytes. */
  private static final class Span implements CharSequence {
    private byte[] bytes = {};
    private int from;
    private int to;

    @Override
    public int length() {
      return to - from;
    }

    @Override
    public char charAt(int index) {
      return (char) (bytes[from + index] & 0xff);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return toString().subSequence(start, end);
    }

    @Override
    public String toString() {
      return new String(bytes, from, length(), ISO_8859_1);
    }
  }
}
