package winnow.query.projection;

import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Column;
import winnow.query.exec.vector.Vectors;

/** Some hundred stored rows that follow each other, as a reader has them in hand. */
sealed interface RunBlock {
  int size();

  Column column(int index);

  Batch rows(int from, int to);

  /** The rows {@code picked[0..count)}, which ascend. They are added in order. */
  void pick(int[] picked, int count, List<Batch> into);

  default long[] positions() {
    return Vectors.longs(column(0));
  }

  record Decoded(Batch batch) implements RunBlock {
    @Override
    public int size() {
      return batch.rows();
    }

    @Override
    public Column column(int index) {
      return batch.column(index);
    }

    @Override
    public Batch rows(int from, int to) {
      return RowCopies.range(batch, from, to);
    }

    @Override
    public void pick(int[] picked, int count, List<Batch> into) {
      into.add(RowCopies.gather(batch, picked, count));
    }
  }

  /** Only what is asked for is decoded. */
  record Encoded(byte[] bytes, int start) implements RunBlock {
    /** Decoding more rows one by one takes longer than decoding all. */
    private static final int FEW_ROWS = 6;

    @Override
    public void pick(int[] picked, int count, List<Batch> into) {
      if (count > FEW_ROWS) {
        into.add(RowCopies.gather(rows(0, size()), picked, count));
      }
      for (int i = 0; count <= FEW_ROWS && i < count; i++) {
        into.add(rows(picked[i], picked[i] + 1));
      }
    }

    @Override
    public int size() {
      return BatchCodec.rows(bytes, start);
    }

    @Override
    public Column column(int index) {
      return BatchCodec.decode(bytes, start, new int[] {index}, 0, size()).column(0);
    }

    @Override
    public Batch rows(int from, int to) {
      return BatchCodec.decode(bytes, start, from, to);
    }
  }
}
