package winnow.query.exec.vector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;

@Tag("alone")
class KeyTableTest {
  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void seekingNullsInManyCopiesChangesNoneOfThem() {
    KeyTable table = new KeyTable(List.of(Type.INT8));
    table.add(Batch.of(LongColumn.of(0, 1, 2, 3, 4)), Vectors.ascending(5), 5, new int[5]);
    Batch sought =
        Batch.of(
            new LongColumn(new long[] {3, 0, 9, 0}, new boolean[] {false, true, false, false}, 4));

    for (int copies = 0; copies < 10; copies++) {
      int[] ids = new int[4];
      new KeyTable(table).find(sought, Vectors.ascending(4), 4, ids);
      assertThat(ids).containsExactly(3, KeyTable.ABSENT, KeyTable.ABSENT, 0);
    }
  }

  @Test
  void aValueThatWasMissedIsFoundOnceAdded() {
    KeyTable table = new KeyTable(List.of(Type.TEXT));
    Batch sought = Batch.of(new DictColumn(new int[] {0}, BytesColumn.of("a"), null, 1));
    int[] ids = new int[1];
    table.find(sought, Vectors.ascending(1), 1, ids);
    assertThat(ids).containsExactly(KeyTable.ABSENT);

    table.add(Batch.of(BytesColumn.of("a")), Vectors.ascending(1), 1, ids);
    table.find(sought, Vectors.ascending(1), 1, ids);
    assertThat(ids).containsExactly(0);
  }
}
