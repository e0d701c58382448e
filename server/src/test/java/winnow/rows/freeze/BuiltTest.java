package winnow.rows.freeze;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.SeqMap;
import winnow.cluster.ledger.catalog.TimeSpan;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.store.Copy;

class BuiltTest {
  private static final int WINDOW = Segment.WINDOW_ROWS;
  private static final int ROWS = 3 * WINDOW;

  @Test
  void theTimesAreThoseOfEveryWinnerAndOfNoLoserWhereverItLies() {
    RoaringBitmap losers = RoaringBitmap.bitmapOf(0, 1, WINDOW - 1, WINDOW, 2 * WINDOW, ROWS - 1);
    for (int latest : List.of(2, WINDOW - 2, WINDOW + 1, 2 * WINDOW - 1, ROWS - 2)) {
      long[] times = LongStream.range(0, ROWS).map(row -> row == latest ? 6 : 5).toArray();
      losers.forEach((int row) -> times[row] = 1000);

      TimeSpan span = Built.timesOf(new Times(times, losers), 0);

      assertThat(span.ranges().getFirst().least()).isEqualTo(5);
      assertThat(span.ranges().getLast().greatest()).isEqualTo(6);
    }
  }

  private static final class Times implements Copy {
    private final Batch batch;
    private final RoaringBitmap losers;

    Times(long[] times, RoaringBitmap losers) {
      this.batch = Batch.of(new LongColumn(times, null, ROWS));
      this.losers = losers;
    }

    @Override
    public Rows rows() {
      return new Rows() {
        @Override
        public int rows() {
          return ROWS;
        }

        @Override
        public int columnCount() {
          return 1;
        }

        @Override
        public Batch read(int[] columns, int from, int to) {
          return batch.slice(from, to);
        }

        @Override
        public Batch fetch(int[] columns, int[] offsets, int count) {
          throw new AssertionError("times are read in ranges");
        }
      };
    }

    @Override
    public SeqMap seqs() {
      return SeqMap.EMPTY.plus(ROWS, 0);
    }

    @Override
    public RoaringBitmap losers() {
      return losers;
    }

    @Override
    public void close() {}
  }
}
