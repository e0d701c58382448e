package winnow.base.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  @Test
  void everyFormComesBackWholeOrInPart() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      int rows = random.nextInt(trial % 2 == 0 ? 4 : 300);
      Batch batch =
          new Batch(
              rows,
              List.of(
                  bytes(random, rows, true),
                  coded(random, rows),
                  objects(random, rows),
                  longs(random, rows)));
      byte[] encoded = BatchCodec.encode(batch);
      assertThat(text(BatchCodec.decode(encoded))).isEqualTo(text(batch));

      int from = random.nextInt(rows + 1);
      int to = random.nextInt(from, rows + 1);
      int[] columns = {3, 0, 1};
      assertThat(text(BatchCodec.decode(encoded, 0, columns, from, to)))
          .isEqualTo(text(batch.slice(from, to).project(columns)));
    }
  }

  @Test
  void rowsWithoutColumnsKeepTheirCount() {
    assertThat(BatchCodec.decode(BatchCodec.encode(new Batch(7, List.of()))).rows()).isEqualTo(7);
  }

  private static Column longs(Random random, int rows) {
    ColumnBuilder builder = new ColumnBuilder(Type.Form.LONG, rows);
    int shift = random.nextInt(64);
    for (int row = 0; row < rows; row++) {
      if (shift % 2 == 0 && random.nextInt(5) == 0) {
        builder.addNull();
      } else {
        builder.addLong(random.nextLong() >> shift);
      }
    }
    return builder.build();
  }

  private static BytesColumn bytes(Random random, int rows, boolean nulls) {
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, rows);
    int spread = 1 << random.nextInt(10);
    for (int row = 0; row < rows; row++) {
      byte[] value = new byte[3 + random.nextInt(spread)];
      random.nextBytes(value);
      if (nulls && spread > 4 && random.nextInt(5) == 0) {
        builder.addNull();
      } else {
        builder.addBytes(value, 0, value.length);
      }
    }
    return (BytesColumn) builder.build();
  }

  private static Column coded(Random random, int rows) {
    int entries = 1 + random.nextInt(100);
    boolean[] nulls = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      nulls[row] = random.nextInt(9) == 0;
    }
    return new DictColumn(
        random.ints(rows, 0, entries).toArray(), bytes(random, entries, false), nulls, rows);
  }

  private static Column objects(Random random, int rows) {
    ColumnBuilder builder = new ColumnBuilder(Type.Form.OBJECT, rows);
    for (int row = 0; row < rows; row++) {
      switch (random.nextInt(3)) {
        case 0 -> builder.addNull();
        case 1 -> builder.addObject(BigDecimal.valueOf(random.nextLong(), random.nextInt(-3, 30)));
        default -> builder.addObject(new Interval(random.nextInt(), -1, random.nextLong()));
      }
    }
    return builder.build();
  }

  private static List<String> text(Batch batch) {
    List<String> values = new ArrayList<>();
    for (Column column : batch.columns()) {
      assertThat(column.size()).isEqualTo(batch.rows());
      for (int row = 0; row < batch.rows(); row++) {
        values.add(column.isNull(row) ? "null" : text(column, row));
      }
    }
    return values;
  }

  private static String text(Column column, int row) {
    return switch (column) {
      case LongColumn longs -> Long.toString(longs.values()[row]);
      case BytesColumn bytes -> HexFormat.of().formatHex(bytes.copy(row));
      case DictColumn coded -> text(coded.dictionary(), coded.codes()[row]);
      case ObjectColumn objects -> String.valueOf(objects.values()[row]);
    };
  }
}
