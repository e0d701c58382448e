package winnow.rows.segment;

import winnow.base.row.Batch;

/** Rows that are already in memory. */
record Held(Batch batch) implements Rows {
  @Override
  public int rows() {
    return batch.rows();
  }

  @Override
  public int columnCount() {
    return batch.columns().size();
  }

  @Override
  public Batch read(int[] columns, int from, int to) {
    return batch.project(columns).slice(from, to);
  }

  @Override
  public Batch fetch(int[] columns, int[] offsets, int count) {
    return batch.project(columns).gather(offsets, count);
  }
}
