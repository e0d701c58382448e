package winnow.door.backup;

import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Gathers rising sequence numbers into a {@link SeqMap} with as few runs as they allow. */
final class SeqRuns {
  private SeqMap earlier = SeqMap.EMPTY;
  private int rows;
  private long runStart;
  private long next;

  void add(long seq) {
    if (seq < next) {
      throw new WinnowException(SqlState.BAD_FILE, "row " + seq + " is out of order");
    }
    if (seq > next) {
      earlier = map();
      runStart = seq;
    }
    next = seq + 1;
    rows++;
  }

  int rows() {
    return rows;
  }

  int runs() {
    return earlier.runs() + 1;
  }

  SeqMap map() {
    return rows == earlier.rows() ? earlier : earlier.plus(rows, runStart);
  }
}
