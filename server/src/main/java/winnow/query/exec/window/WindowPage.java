package winnow.query.exec.window;

import winnow.base.row.Batch;

/**
 * Some consecutive rows of {@link Pages}.
 *
 * @param first the number of its first row
 * @param firstPeer the number of the first peer group that starts in it
 * @param peerStarts the rows, counted in the page, at which peer groups start
 */
record WindowPage(Batch rows, long first, long firstPeer, int[] peerStarts) {
  int size() {
    return rows.rows();
  }

  long end() {
    return first + rows.rows();
  }

  boolean holds(long row) {
    return row >= first && row < end();
  }
}
