package winnow.query.exec;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.RankedKeys;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;

/** The right rows of a join, chained by key. Once built it is only read, but by one thread. */
final class JoinTable {
  static final int NONE = -1;

  /** Keys that come all at once need no index to grow. */
  private static final int BUILD_ROWS = 1 << 20;

  private final Batch rows;
  private final int keyCount;
  private final long widestRow;
  private final int[] first;
  private final int[] next;

  /** Numbers the keys, unless {@link #ranked} does. */
  private final KeyTable keys;

  private final @Nullable RankedKeys ranked;
  private boolean unique = true;

  /** What all views of the table share, so that it is built once. */
  private final JoinIndexer.Shared index;

  /** The batch starts with the keys. */
  JoinTable(Batch batch, List<Plan.JoinKey> joinKeys) {
    this.keyCount = joinKeys.size();
    this.rows = Vectors.columns(batch, keyCount, batch.columns().size());
    this.widestRow = Vectors.widestRow(rows);
    this.first = new int[Math.max(1, batch.rows())];
    this.next = new int[batch.rows()];
    this.index = new JoinIndexer.Shared();
    Arrays.fill(first, NONE);
    KeyTable building = new KeyTable(joinKeys.stream().map(key -> key.right().type()).toList());
    this.ranked =
        keyCount == 1 && isPlainLong(joinKeys.getFirst(), batch.column(0))
            ? RankedKeys.of((LongColumn) batch.column(0))
            : null;
    if (ranked == null) {
      hash(batch, joinKeys, building);
    } else {
      int[] ids = ranked.find((LongColumn) batch.column(0));
      for (int row = ids.length - 1; row >= 0; row--) {
        chain(row, ids[row]);
      }
    }
    // A copy has none of the buffers that building needed.
    this.keys = new KeyTable(building);
  }

  private static boolean isPlainLong(Plan.JoinKey key, Column values) {
    Kind kind = key.right().type().kind();
    return (kind.isInteger() || kind.isTime())
        && (!key.nullsMatch() || Vectors.nulls(values) == null);
  }

  private void hash(Batch batch, List<Plan.JoinKey> joinKeys, KeyTable building) {
    Column[] strict =
        IntStream.range(0, keyCount)
            .filter(k -> !joinKeys.get(k).nullsMatch())
            .mapToObj(batch::column)
            .toArray(Column[]::new);
    boolean[] unmatchable = Vectors.anyNull(batch.rows(), strict);
    Batch prepared = building.prepare(batch);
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
        chain(chunk[i], ids[i]);
      }
    }
  }

  /** Puts a row before the others of its key. */
  private void chain(int row, int key) {
    if (key != KeyTable.ABSENT) {
      next[row] = first[key];
      first[key] = row;
      unique &= next[row] == NONE;
    }
  }

  /** The same table, for another thread. */
  JoinTable(JoinTable built) {
    this.rows = built.rows;
    this.keys = new KeyTable(built.keys);
    this.ranked = built.ranked;
    this.keyCount = built.keyCount;
    this.widestRow = built.widestRow;
    this.first = built.first;
    this.next = built.next;
    this.unique = built.unique;
    this.index = built.index;
  }

  JoinIndexer.Shared index() {
    return index;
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
    int[] found =
        ranked == null ? new int[batch.rows()] : ranked.find((LongColumn) batch.column(0));
    if (keyCount > 0 && ranked == null) {
      keys.find(batch, Vectors.ascending(found.length), found.length, found);
    }
    for (int row = 0; row < found.length; row++) {
      found[row] = first[Math.max(0, found[row])] | (found[row] >> 31);
    }
    return found;
  }

  /** How many different keys its rows have. */
  int keys() {
    return keyCount == 0 ? 1 : ranked == null ? keys.size() : ranked.size();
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
