package winnow.query.exec;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;

/** The right rows of a join, chained by key. Once built it is only read, but by one thread. */
final class JoinTable {
  static final int NONE = -1;

  /** Keys that come all at once need no index to grow. */
  private static final int BUILD_ROWS = 1 << 20;

  private final Batch rows;
  private final KeyTable keys;
  private final int keyCount;
  private final long widestRow;
  private final int[] first;
  private final int[] next;
  private final boolean unique;

  /** The batch starts with the keys. */
  JoinTable(Batch batch, List<Plan.JoinKey> joinKeys) {
    this.keyCount = joinKeys.size();
    this.rows = Vectors.columns(batch, keyCount, batch.columns().size());
    this.widestRow = Vectors.widestRow(rows);
    KeyTable building = new KeyTable(joinKeys.stream().map(key -> key.right().type()).toList());
    this.first = new int[Math.max(1, batch.rows())];
    this.next = new int[batch.rows()];
    Arrays.fill(first, NONE);
    Column[] strict =
        IntStream.range(0, keyCount)
            .filter(k -> !joinKeys.get(k).nullsMatch())
            .mapToObj(batch::column)
            .toArray(Column[]::new);
    boolean[] unmatchable = Vectors.anyNull(batch.rows(), strict);
    Batch prepared = building.prepare(batch);
    boolean chained = false;
    int[] chunk = new int[Math.min(batch.rows(), BUILD_ROWS)];
    int[] ids = new int[chunk.length];
    for (int row = batch.rows() - 1; row >= 0; ) {
      Effort.check();
      int count = 0;
      for (; row >= 0 && count < chunk.length; row--) {
        if (unmatchable == null || !unmatchable[row]) {
          chunk[count++] = row;
        }
      }
      if (keyCount > 0) {
        building.addPrepared(prepared, chunk, count, ids);
      }
      for (int i = 0; i < count; i++) {
        next[chunk[i]] = first[ids[i]];
        first[ids[i]] = chunk[i];
        chained |= next[chunk[i]] != NONE;
      }
    }
    this.unique = !chained;
    // A copy has none of the buffers that building needed.
    this.keys = new KeyTable(building);
  }

  /** The same table, for another thread. */
  JoinTable(JoinTable built) {
    this.rows = built.rows;
    this.keys = new KeyTable(built.keys);
    this.keyCount = built.keyCount;
    this.widestRow = built.widestRow;
    this.first = built.first;
    this.next = built.next;
    this.unique = built.unique;
  }

  /** Whether no key has more than one row. */
  boolean isUnique() {
    return unique;
  }

  /** The right rows, without their keys. */
  Batch rows() {
    return rows;
  }

  long widestRow() {
    return widestRow;
  }

  /** The first right row with each row's key, or NONE. The batch starts with the keys. */
  int[] find(Batch batch) {
    int[] found = new int[batch.rows()];
    if (keyCount > 0) {
      keys.find(batch, Vectors.ascending(found.length), found.length, found);
    }
    for (int row = 0; row < found.length; row++) {
      found[row] = first[Math.max(0, found[row])] | (found[row] >> 31);
    }
    return found;
  }

  /** How many different keys its rows have. */
  int keys() {
    return keyCount == 0 ? 1 : keys.size();
  }

  /** For each row, the first that has its key. One that can match nothing is its own. */
  long[] firstOfEachRow() {
    long[] firstOf = LongStream.range(0, next.length).toArray();
    for (int head : first) {
      for (int row = head; row != NONE; row = next[row]) {
        firstOf[row] = head;
      }
    }
    return firstOf;
  }

  /** The next right row with the same key, or NONE. */
  int next(int row) {
    return next[row];
  }
}
