package winnow.door.backup;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Field;
import winnow.door.parquet.RowGroup;

/**
 * A query's result for {@code winnow export}, which thus formats and parses no value. Each row is
 * one whole batch, as {@link BatchCodec} writes it. A numeric has the form of its type, so a
 * computed one is a BigDecimal.
 */
record EncodedBatches(Batches result, List<Field> fields) implements Batches {
  @Override
  public @Nullable Batch next() {
    Batch batch = result.next();
    if (batch == null) {
      return null;
    }
    byte[] bytes = BatchCodec.encode(RowGroup.stored(batch, fields));
    return Batch.of(new BytesColumn(bytes, new int[] {0, bytes.length}, null, 1));
  }

  @Override
  public long heldBytes() {
    return result.heldBytes();
  }

  @Override
  public void close() {
    result.close();
  }
}
