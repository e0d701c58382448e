package winnow.door.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

class SortedSlicesTest {
  @Test
  void everyRowComesOnceAlthoughSlicesFailMidway() {
    List<Long> seqs = new ArrayList<>();
    try (Batches rows = new SortedSlices(3, 1000, 0, SortedSlicesTest::fiveRowsAtMost)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        seqs.add(((LongColumn) batch.column(0)).values()[0]);
      }
    }
    assertThat(seqs).isEqualTo(LongStream.range(3, 1000).boxed().toList());
  }

  @Test
  void aSingleRowThatHasNoRoomFails() {
    try (Batches rows = new SortedSlices(0, 1000, 0, (_, _) -> SortedSlicesTest::refuse)) {
      assertThatThrownBy(rows::next).hasMessage("no room");
    }
  }

  private static Batches fiveRowsAtMost(long from, long to) {
    PrimitiveIterator.OfLong seqs = LongStream.range(from, to).iterator();
    return () -> {
      if (!seqs.hasNext()) {
        return null;
      }
      long seq = seqs.nextLong();
      return seq < from + 5 ? Batch.of(LongColumn.of(new long[] {seq})) : refuse();
    };
  }

  private static Batch refuse() {
    throw new WinnowException(SqlState.DISK_FULL, "no room");
  }
}
