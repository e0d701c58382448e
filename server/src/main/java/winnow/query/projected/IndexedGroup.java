package winnow.query.projected;

import winnow.base.row.Batch;
import winnow.query.exec.vector.Vectors;
import winnow.query.projection.IndexLayout;
import winnow.query.read.ReadPiece;
import winnow.rows.segment.Condition;

/** A stored row of an index: the winners of one extent that have one value. */
record IndexedGroup(Batch page, int row) {
  long at(int place) {
    return Vectors.longs(page.column(place))[row];
  }

  long rows() {
    return at(IndexLayout.ROWS);
  }

  /** All of its rows lie in this. */
  ReadPiece piece() {
    return ReadPiece.of(
        at(IndexLayout.EXTENT),
        Math.toIntExact(at(IndexLayout.FIRST_OFFSET)),
        Math.toIntExact(at(IndexLayout.LAST_OFFSET) + 1));
  }

  boolean mayPass(IndexLayout.Bounded column, Condition.OnLongs condition) {
    return at(column.values()) > 0 && condition.passesAny(at(column.least()), at(column.most()));
  }
}
