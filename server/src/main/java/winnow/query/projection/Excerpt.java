package winnow.query.projection;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;

/**
 * All of a run's rows at some positions, in order. A search that is repeated wants much the same
 * ones, and would else open a block for each.
 *
 * @param positions ascending. The run need not have a row at each.
 */
record Excerpt(long[] positions, Batch rows) {
  static Excerpt empty(List<Type> types) {
    return new Excerpt(new long[0], VectorAppender.concat(List.of(), types));
  }

  /**
   * With these ascending positions too. It is the same if it has them.
   *
   * @param run adds its rows within ascending ranges of positions
   */
  Excerpt with(long[] wanted, BiConsumer<long[], List<Batch>> run, List<Type> types) {
    long[] missing = new long[wanted.length];
    long[] ranges = new long[2 * wanted.length];
    int count = 0;
    int at = 0;
    for (long position : wanted) {
      while (at < positions.length && positions[at] < position) {
        at++;
      }
      if (at == positions.length || positions[at] != position) {
        ranges[2 * count] = position;
        ranges[2 * count + 1] = position + 1;
        missing[count++] = position;
      }
    }
    if (count == 0) {
      return this;
    }
    List<Batch> pieces = new ArrayList<>(List.of(rows));
    run.accept(Arrays.copyOf(ranges, 2 * count), pieces);
    Batch all = VectorAppender.concat(pieces, types);
    int[] order = new PositionOrder().sort((LongColumn) all.column(0)).rows();
    long[] known = Longs.concat(positions, Arrays.copyOf(missing, count));
    Arrays.sort(known);
    return new Excerpt(known, RowCopies.gather(all, order, all.rows()));
  }

  /** The rows at some of its positions, which ascend. */
  Batch at(long[] wanted) {
    long[] own = Vectors.longs(rows.column(0));
    int[] picked = new int[rows.rows()];
    int count = 0;
    for (int row = 0, at = 0; row < picked.length && at < wanted.length; ) {
      if (own[row] > wanted[at]) {
        at++;
      } else {
        picked[count] = row;
        count += own[row++] == wanted[at] ? 1 : 0;
      }
    }
    return RowCopies.gather(rows, picked, count);
  }

  long sizeBytes() {
    return (long) Long.BYTES * positions.length + rows.sizeBytes();
  }
}
