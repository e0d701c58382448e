package winnow.query.exec.window;

import static winnow.query.exec.vector.Sorter.Partitions.ALL_KEYS;
import static winnow.query.exec.vector.Sorter.Partitions.NOTHING;
import static winnow.query.exec.vector.Sorter.Partitions.PARTITION;

import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.Sorter;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * Prepares a window's rows: the columns that are read later, and then one that says what each row
 * has in common with the one before, as {@link Sorter.Partitions} does. So a key that only orders
 * the rows is not copied with them.
 */
public final class WindowSort {
  /** So many partitions are put in the order of their keys, as a reader of few rows expects. */
  private static final int FEW_PARTITIONS = 256;

  private final Plan.Window plan;
  private final int[] kept;
  private final Compiler compiler;
  private final Scratch scratch;

  WindowSort(Plan.Window plan, int[] kept, Compiler compiler, Scratch scratch) {
    this.plan = plan;
    this.kept = kept;
    this.compiler = compiler;
    this.scratch = scratch;
  }

  public int width() {
    return kept.length + 1;
  }

  /** For rows that are sorted already. */
  public Batches mark(Batches sorted) {
    Boundaries partitions = new Boundaries(plan.partition(), compiler);
    Boundaries peers = new Boundaries(SortKey.values(plan.order()), compiler);
    return Streams.map(
        sorted,
        batch -> {
          boolean[] opensPartition = partitions.next(batch);
          boolean[] opensPeers = peers.next(batch);
          long[] likeness = new long[batch.rows()];
          for (int row = 0; row < likeness.length; row++) {
            likeness[row] = opensPartition[row] ? NOTHING : opensPeers[row] ? PARTITION : ALL_KEYS;
          }
          return Vectors.beside(batch.project(kept), Batch.of(LongColumn.of(likeness)));
        });
  }

  /**
   * For rows in any order. Partitions are found by hashing, so their keys are not sorted, unless
   * the table for that finds no room.
   *
   * @param keys the values of the partition's keys, and then of the order's
   */
  public Batches sort(Batch rows, Batch keys) {
    int[] partitionOf = new int[rows.rows()];
    int partitions = plan.partition().isEmpty() ? 1 : number(keys, partitionOf);
    if (partitions < 0) {
      List<SortKey> all = ((Plan.Sort) plan.input()).keys();
      return mark(Streams.gather(rows, Sorter.sort(all, keys)));
    }
    Batch order = Vectors.columns(keys, plan.partition().size(), keys.columns().size());
    Sorter.Partitions sorted = Sorter.sortWithin(partitionOf, partitions, plan.order(), order);
    int[] passed = {0};
    return Streams.map(
        Streams.gather(rows.project(kept), sorted.rows()),
        batch -> {
          long[] likeness = new long[batch.rows()];
          for (int row = 0, first = passed[0]; row < likeness.length; row++) {
            likeness[row] = sorted.likeness()[first + row];
          }
          passed[0] += likeness.length;
          return Vectors.beside(batch, Batch.of(LongColumn.of(likeness)));
        });
  }

  /** Numbers each row's partition, and counts them. Negative if there is no room. */
  private int number(Batch keys, int[] partitionOf) {
    KeyTable table = KeyTable.inline(Expr.types(plan.partition()));
    Batch own = Vectors.columns(keys, 0, plan.partition().size());
    Batch prepared = table.prepare(own);
    int[] rows = new int[Vectors.rowsPerBatch(Vectors.widestRow(own))];
    int[] ids = new int[rows.length];
    try (Reservation memory = scratch.reserve()) {
      for (int from = 0; from < partitionOf.length; from += rows.length) {
        Effort.check();
        int count = Math.min(rows.length, partitionOf.length - from);
        for (int i = 0; i < count; i++) {
          rows[i] = from + i;
        }
        table.addPrepared(prepared, rows, count, ids);
        System.arraycopy(ids, 0, partitionOf, from, count);
        if (!memory.tryResizeAtOnce((table.indexBytes() + table.valueBytes()) * 3 / 2)) {
          return -1;
        }
      }
    }
    if (table.size() <= FEW_PARTITIONS || partitionOf.length <= Vectors.BATCH_ROWS) {
      renumberInOrder(own, partitionOf, table.size());
    }
    return table.size();
  }

  private void renumberInOrder(Batch keys, int[] partitionOf, int partitions) {
    int[] anyRow = new int[partitions];
    for (int row = 0; row < partitionOf.length; row++) {
      anyRow[partitionOf[row]] = row;
    }
    List<SortKey> order = plan.partition().stream().map(SortKey::ascending).toList();
    List<Column> distinct =
        keys.columns().stream().map(key -> Vectors.view(key, anyRow, partitions)).toList();
    int[] sorted = Sorter.sort(order, new Batch(partitions, distinct));
    int[] places = new int[partitions];
    for (int place = 0; place < partitions; place++) {
      places[sorted[place]] = place;
    }
    for (int row = 0; row < partitionOf.length; row++) {
      partitionOf[row] = places[partitionOf[row]];
    }
  }
}
