package winnow.query.exec;

import java.util.List;
import java.util.function.UnaryOperator;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.Vectors;

/** Drops the rows that it has seen before. All rows that it has passed must fit in memory. */
public final class NewRows implements UnaryOperator<Batch>, AutoCloseable {
  private final KeyTable seen;
  private final Reservation memory;

  public NewRows(List<Type> types, Scratch scratch) {
    this.seen = new KeyTable(types);
    this.memory = scratch.reserve();
  }

  @Override
  public Batch apply(Batch batch) {
    int next = seen.size();
    int[] ids = new int[batch.rows()];
    seen.addPrepared(seen.prepare(batch), Vectors.ascending(ids.length), ids.length, ids);
    memory.require((seen.indexBytes() + seen.valueBytes()) * 3 / 2, "a recursive UNION");
    int count = 0;
    for (int row = 0; row < ids.length; row++) {
      if (ids[row] == next + count) {
        ids[count++] = row;
      }
    }
    return batch.gather(ids, count);
  }

  @Override
  public void close() {
    memory.close();
  }
}
