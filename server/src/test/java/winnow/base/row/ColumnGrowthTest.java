package winnow.base.row;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ColumnGrowthTest {
  private static final int NEEDED = 3 << 20;
  private static final int WANTED = 2 * NEEDED;

  private final byte[] data = new byte[NEEDED - 100];

  @Test
  void manyShortValuesGetAllTheRoomThatIsWanted() {
    assertThat(ColumnSink.grown(data, 30_000, NEEDED, WANTED)).hasSize(WANTED);
  }

  @Test
  void aFewHugeOnesGetLess() {
    assertThat(ColumnSink.grown(data, 2, NEEDED, WANTED).length).isBetween(NEEDED, WANTED - 1);
  }
}
