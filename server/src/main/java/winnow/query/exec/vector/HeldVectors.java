package winnow.query.exec.vector;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Type;

/** Batches that an operator keeps, and the heap that they pin, dictionaries included. */
public final class HeldVectors {
  private static final int BATCH_OVERHEAD_BYTES = 64;

  private final List<Type> types;
  private final List<Batch> batches = new ArrayList<>();
  private final IdentityHashMap<BytesColumn, Boolean> dictionaries = new IdentityHashMap<>();
  private long bytes;
  private long plainBytes;
  private int rows;

  public HeldVectors(List<Type> types) {
    this.types = types;
  }

  public void add(Batch batch) {
    List<Column> columns = new ArrayList<>(batch.columns());
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i) instanceof DictColumn coded
          && !dictionaries.containsKey(coded.dictionary())) {
        if (coded.dictionary().size() > (long) Dictionaries.SPARSE * coded.size()) {
          columns.set(i, DictColumn.plain(coded));
        } else {
          bytes += coded.dictionary().sizeBytes();
          dictionaries.put(coded.dictionary(), true);
        }
      }
      bytes += columns.get(i).sizeBytes() + BATCH_OVERHEAD_BYTES;
    }
    plainBytes += Vectors.plainBytes(batch);
    batches.add(new Batch(batch.rows(), columns));
    rows = Math.addExact(rows, batch.rows());
  }

  public int rows() {
    return rows;
  }

  /** Joining the batches may write their dictionary values out, so that size counts if larger. */
  public long sizeBytes() {
    return Math.max(bytes, plainBytes);
  }

  public List<Batch> batches() {
    return List.copyOf(batches);
  }

  /** Gives up the batches as they came. */
  public List<Batch> takeEach() {
    List<Batch> taken = batches();
    batches.clear();
    dictionaries.clear();
    bytes = 0;
    plainBytes = 0;
    rows = 0;
    return taken;
  }

  /** Gives up the rows as one batch. */
  public Batch take() {
    return VectorAppender.concat(takeEach(), types);
  }
}
