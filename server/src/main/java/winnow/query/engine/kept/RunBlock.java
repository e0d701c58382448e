package winnow.query.engine.kept;

import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Column;
import winnow.query.exec.vector.Vectors;

/** Some hundred stored rows that follow each other, as a reader has them in hand. */
sealed interface RunBlock {
  int size();

  Column column(int index);

  Batch rows(int from, int to);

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
  }

  /** Only what is asked for is decoded. */
  record Encoded(byte[] bytes, int start) implements RunBlock {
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
