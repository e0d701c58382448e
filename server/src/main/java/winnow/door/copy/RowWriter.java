package winnow.door.copy;

import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.value.ByteSink;
import winnow.base.value.ValueWriter;

/** Writes rows as the protocol's DataRow and binary COPY both hold them. */
public record RowWriter(ValueWriter[] writers) {
  /** Writes the number of values, and each value behind its length, which is -1 for NULL. */
  public void write(Batch batch, int row, ByteSink out) {
    out.putShort(writers.length);
    for (int column = 0; column < writers.length; column++) {
      out.putInt(-1);
      Column value = batch.column(column);
      if (!value.isNull(row)) {
        int start = out.size();
        writers[column].write(value, row, out);
        out.setInt(start - Integer.BYTES, out.size() - start);
      }
    }
  }
}
