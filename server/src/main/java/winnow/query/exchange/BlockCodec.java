package winnow.query.exchange;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnSink;
import winnow.base.row.Effort;
import winnow.base.row.LittleEndian;
import winnow.rows.segment.DenseColumn;
import winnow.rows.segment.DenseEncoder;

/**
 * A batch as a block of a shuffle. Identifiers are most of what is shuffled, and packing them as a
 * log does leaves a quarter of their bytes.
 *
 * <pre>
 * block = restStart:int count:int (position:int start:int)* packed-column* rest:{@link BatchCodec}
 * </pre>
 */
final class BlockCodec {
  private static final int LEAST_MEAN_BYTES = 8;
  private static final int PAIR_BYTES = 2 * Integer.BYTES;

  private BlockCodec() {}

  static byte[] encode(Batch batch, boolean packs) {
    List<Column> rest = new ArrayList<>(batch.columns());
    int[] packed =
        IntStream.range(0, packs ? rest.size() : 0)
            .filter(i -> repaysPacking(rest.get(i)))
            .toArray();
    int[] starts = new int[packed.length + 1];
    starts[0] = PAIR_BYTES * (1 + packed.length);
    byte[] head = new byte[starts[0]];
    if (packed.length > 0) {
      DenseEncoder encoder =
          new DenseEncoder(
              0, batch.rows(), starts[0], batch.rows() * LEAST_MEAN_BYTES * packed.length);
      for (int i = 0; i < packed.length; i++) {
        starts[i + 1] = encoder.add(rest.remove(packed[i] - i));
      }
      head = encoder.bytes();
    }
    LittleEndian.putInt(head, 0, head.length);
    LittleEndian.putInt(head, Integer.BYTES, packed.length);
    for (int i = 0; i < packed.length; i++) {
      LittleEndian.putInt(head, PAIR_BYTES * (i + 1), packed[i]);
      LittleEndian.putInt(head, PAIR_BYTES * (i + 1) + Integer.BYTES, starts[i]);
    }
    byte[] unpacked = BatchCodec.encode(new Batch(batch.rows(), rest));
    Effort.copying((long) head.length + unpacked.length);
    return Bytes.concat(head, unpacked, new byte[packed.length == 0 ? 0 : DenseColumn.SLACK_BYTES]);
  }

  private static boolean repaysPacking(Column column) {
    return column instanceof BytesColumn values
        && values.size() >= DenseEncoder.LEAST_ROWS
        && values.offsets()[values.size()] - values.offsets()[0]
            >= LEAST_MEAN_BYTES * values.size();
  }

  static Batch decode(byte[] block) {
    Batch rest = BatchCodec.decode(block, LittleEndian.getInt(block, 0));
    List<Column> columns = new ArrayList<>(rest.columns());
    for (int i = 1; i <= LittleEndian.getInt(block, Integer.BYTES); i++) {
      ColumnSink values = new ColumnSink(rest.rows());
      new DenseColumn()
          .add(
              values,
              block,
              LittleEndian.getInt(block, PAIR_BYTES * i + Integer.BYTES),
              rest.rows(),
              0,
              rest.rows());
      columns.add(LittleEndian.getInt(block, PAIR_BYTES * i), values.build());
    }
    return new Batch(rest.rows(), columns);
  }
}
