package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import winnow.base.value.ByteSink;
import winnow.door.copy.Doubts;

/**
 * Writes a scanned row in COPY's text form without making strings, if no value needs restating. It
 * declines any row in doubt, which is then checked in full.
 */
final class PlainLines {
  private final ScannedRows row;
  private final RowEncoder encoder;
  private final PlainCells cells;
  private final int width;

  /** The {@link #outline} of each name, in order. */
  private final int[] names;

  /**
   * Rows have {@code width} values. One that starts with any of the {@code names} may be a header
   * again.
   */
  PlainLines(ScannedRows row, RowEncoder encoder, int width, List<String> names) {
    this.row = row;
    this.encoder = encoder;
    this.cells = new PlainCells(encoder, width);
    this.width = width;
    this.names =
        names.stream()
            .filter(name -> !name.isEmpty())
            .map(name -> name.getBytes(UTF_8))
            .mapToInt(name -> outline(name, 0, name.length))
            .sorted()
            .toArray();
  }

  /** Returns false, having written nothing, to decline the current row. */
  boolean write(ByteSink out) {
    return row.width() == width
        && row.isOneLine()
        && !mayBeNoRow()
        && cells.writeRow(cell -> write(cell, out), out);
  }

  /** Whether it may be blank, a row of totals, or the header. */
  private boolean mayBeNoRow() {
    int first = 0;
    while (first < width && row.isNull(first)) {
      first++;
    }
    return first == width || isDoubtful(first) || isName(first);
  }

  private boolean isName(int cell) {
    return Arrays.binarySearch(names, outline(row.bytes(), row.start(cell), row.end(cell))) >= 0;
  }

  /** A hash that all spellings of a name share, since it is of only ASCII's letters and digits. */
  private static int outline(byte[] text, int from, int to) {
    int hash = 0;
    for (int at = from; at < to; at++) {
      int lower = text[at] | ' ';
      if ((lower >= 'a' && lower <= 'z') || (text[at] >= '0' && text[at] <= '9')) {
        hash = 31 * hash + lower;
      }
    }
    return hash;
  }

  private boolean isDoubtful(int cell) {
    return Doubts.about(row.bytes(), row.start(cell), row.end(cell));
  }

  private boolean write(int cell, ByteSink out) {
    RowEncoder.Source source = cells.source(cell);
    if (source == null) {
      return row.isNull(cell) || encoder.skipsUnknown();
    }
    if (row.isNull(cell)) {
      PlainCells.writeNull(out);
      return true;
    }
    return !(source.key() && source.field().type().kind().isText() && isDoubtful(cell))
        && cells.write(source, row.bytes(), row.start(cell), row.end(cell), false, out);
  }
}
