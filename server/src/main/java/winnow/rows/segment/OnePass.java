package winnow.rows.segment;

import winnow.base.row.Batch;

/** A segment for one thread, which uses the columns of a read only until its next. */
public final class OnePass implements Rows {
  private final Segment segment;
  private final Supply supply = Supply.reusing();

  private OnePass(Segment segment) {
    this.segment = segment;
  }

  /** Rows of any other kind stay as they are. */
  public static Rows over(Rows rows) {
    return rows instanceof Segment segment ? new OnePass(segment) : rows;
  }

  @Override
  public int rows() {
    return segment.rows();
  }

  @Override
  public int columnCount() {
    return segment.columnCount();
  }

  @Override
  public Batch read(int[] columns, int from, int to) {
    supply.takeBack();
    return segment.read(columns, Selection.range(from, to), supply);
  }

  @Override
  public Batch fetch(int[] columns, int[] offsets, int count) {
    return segment.fetch(columns, offsets, count);
  }
}
