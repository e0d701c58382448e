package winnow.query.exec.store;

import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Partitioner;

/** Rows on disk, split by a hash of their first columns. None is added after the first read. */
public final class SpilledParts implements AutoCloseable {
  public static final int PARTS = 16;

  /** Splitting a part again more often than this will not shrink it: its keys are equal. */
  public static final int MAX_DEPTH = 4;

  private static final int BUFFER_BYTES = 1 << 20;

  private final Partitioner partitioner;
  private final RowStore rows;

  public SpilledParts(Scratch scratch, List<Type> types, int keys, int depth) {
    this.partitioner = new Partitioner(types.subList(0, keys), PARTS, depth);
    this.rows = new RowStore(types, PARTS, scratch, BUFFER_BYTES, 0);
  }

  public void add(Batch batch) {
    rows.add(batch, partitioner.partsOf(batch));
  }

  public Batches read(int part) {
    rows.finish();
    return rows.read(part);
  }

  @Override
  public void close() {
    rows.close();
  }
}
