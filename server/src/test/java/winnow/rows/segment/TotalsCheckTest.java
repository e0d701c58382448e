package winnow.rows.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.SeqMap;
import winnow.base.row.Type;

class TotalsCheckTest {
  private static final int ROWS = 10_000;
  private static final int ACCOUNT = 1;
  private static final int DESK = 2;

  private final long[] amounts = LongStream.range(0, ROWS).map(row -> row * row).toArray();
  private final boolean[] noAmount = new boolean[ROWS];
  private final boolean[] noDesk = new boolean[ROWS];
  private final RoaringBitmap losers = RoaringBitmap.bitmapOf(5, 9000);

  @Test
  void anAmountOrANullInTheWrongGroupIsNoticed(@TempDir Path folder) {
    noAmount[0] = true;
    DiskFile file = new LocalDisk(folder).create("segment", DiskClaim.UNLIMITED);
    List<Type> types = List.of(Type.INT8, Type.TEXT, Type.INT8, Type.INT8);
    SegmentWriter.write(rows(), ROWS, types, List.of(0), SeqMap.EMPTY.plus(ROWS, 0), losers, file);
    try (Segment segment = Segment.open(file)) {
      assertThat(segment.totalsAddUp()).isTrue();
      assertThat(agree(segment, ACCOUNT)).isTrue();

      amounts[7000]++;
      amounts[7001]--;
      assertThat(agree(segment, Totals.WHOLE)).isTrue();
      assertThat(agree(segment, ACCOUNT)).isFalse();
      assertThat(agree(segment, DESK)).isFalse();
      amounts[7000]--;
      amounts[7001]++;

      noDesk[30] = true;
      assertThat(agree(segment, DESK)).as("desk 0 taken for NULL").isFalse();
      noDesk[30] = false;

      noAmount[0] = false;
      assertThat(agree(segment, ACCOUNT)).as("NULL taken for 0").isFalse();
      noAmount[0] = true;

      losers.add(4);
      assertThat(agree(segment, ACCOUNT)).as("a loser among the winners").isFalse();
    }
  }

  private boolean agree(Segment segment, int by) {
    List<Totals> tables = List.of(segment.totals(by, false), segment.totals(by, true));
    return TotalsCheck.agree(tables, rows(), losers);
  }

  private Rows rows() {
    return new Held(
        Batch.of(
            LongColumn.of(LongStream.range(0, ROWS).toArray()),
            BytesColumn.of(
                IntStream.range(0, ROWS).mapToObj(row -> "a" + row % 50).toArray(String[]::new)),
            new LongColumn(LongStream.range(0, ROWS).map(row -> row % 3).toArray(), noDesk, ROWS),
            new LongColumn(amounts, noAmount, ROWS)));
  }
}
