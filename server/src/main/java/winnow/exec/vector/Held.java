package winnow.exec.vector;

import java.util.ArrayList;
import java.util.List;
import winnow.row.Batch;
import winnow.row.Column;
import winnow.row.DictColumn;
import winnow.row.Type;

/** Batches that an operator keeps, and the heap that they pin, dictionaries included. */
public final class Held {
  private static final int BATCH_OVERHEAD_BYTES = 64;

  private final List<Type> types;
  private final List<Batch> batches = new ArrayList<>();
  private long bytes;
  private int rows;

  public Held(List<Type> types) {
    this.types = types;
  }

  public void add(Batch batch) {
    List<Column> columns = new ArrayList<>(batch.columns());
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i) instanceof DictColumn coded && !isLastDictionary(i, coded)) {
        if (coded.dictionary().size() > 4L * coded.size()) {
          columns.set(i, DictColumn.plain(coded));
        } else {
          bytes += coded.dictionary().sizeBytes();
        }
      }
      bytes += columns.get(i).sizeBytes() + BATCH_OVERHEAD_BYTES;
    }
    batches.add(new Batch(batch.rows(), columns));
    rows = Math.addExact(rows, batch.rows());
  }

  private boolean isLastDictionary(int position, DictColumn column) {
    return !batches.isEmpty()
        && batches.getLast().column(position) instanceof DictColumn last
        && last.dictionary() == column.dictionary();
  }

  public int rows() {
    return rows;
  }

  public long sizeBytes() {
    return bytes;
  }

  public List<Batch> batches() {
    return List.copyOf(batches);
  }

  /** Gives up the batches as they came. */
  public List<Batch> takeEach() {
    List<Batch> taken = batches();
    batches.clear();
    bytes = 0;
    rows = 0;
    return taken;
  }

  /** Gives up the rows as one batch. */
  public Batch take() {
    return Appender.concat(takeEach(), types);
  }
}
