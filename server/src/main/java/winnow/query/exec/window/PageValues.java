package winnow.query.exec.window;

import winnow.base.row.Column;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Vectors;

/** A window function's values in one page. */
interface PageValues {
  /** Those of the rows {@code [from, to)}. After a failure it may be asked again. */
  Column of(int from, int to);

  /** The end of the rows that cost nothing more once this one is computed. */
  default int endOfSameWork(int row) {
    return Integer.MAX_VALUE;
  }

  static PageValues computed(Column all) {
    QueryTask.footprint().add(Vectors.heapBytes(all));
    return (from, to) -> to - from == all.size() ? all : Vectors.slice(all, from, to);
  }
}
