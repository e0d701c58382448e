package winnow.tools.files;

import java.util.List;
import winnow.base.value.ByteSink;
import winnow.door.copy.Doubts;
import winnow.door.copy.NameFilter;

/**
 * Writes a scanned row in COPY's text form without making strings, if no value needs restating. It
 * declines any row in doubt, which is then checked in full.
 */
final class PlainLines {
  private final ScannedRows row;
  private final RowEncoder encoder;
  private final PlainCells cells;
  private final int width;
  private final NameFilter names;

  /**
   * Rows have {@code width} values. One that has, among its first two, any of the {@code names} may
   * be a header again.
   */
  PlainLines(ScannedRows row, RowEncoder encoder, int width, List<String> names) {
    this.row = row;
    this.encoder = encoder;
    this.cells = new PlainCells(encoder, width);
    this.width = width;
    this.names = new NameFilter(names.stream());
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
    return first == width
        || isDoubtful(first)
        || mayBeName(first)
        || (first + 1 < width && mayBeName(first + 1));
  }

  private boolean mayBeName(int cell) {
    return !row.isNull(cell) && names.mayHave(row.bytes(), row.start(cell), row.end(cell));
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
