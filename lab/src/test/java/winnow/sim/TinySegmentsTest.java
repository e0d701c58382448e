package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;

class TinySegmentsTest {
  @Test
  void crashesLeaveNoSegmentForEachFewRows() {
    KeyedTable t = new KeyedTable(1, 1, Map.of());
    for (long key = 0; key < 5; key++) {
      t.write(key, key + 1, 1);
      t.node(0).kill();
      t.node(0).start();
      t.world.runFor(60_000);
    }

    assertThat(t.winners()).hasSize(5);
    int segments = t.state().extents().sumsOf(t.table.id()).segments();
    KnownBug.shows("of five rows", () -> assertThat(segments).as("of five rows").isLessThan(5));
  }
}
