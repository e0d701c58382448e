package winnow.rows.segment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SupplyTest {
  private final Supply supply = Supply.reusing();

  @Test
  void aFewWideRowsTakeNoMoreThanTheirValues() {
    long bytes = 0;
    for (int column = 0; column < 1_500; column++) {
      bytes += (long) supply.longs(80).length * Long.BYTES;
      bytes += (long) supply.ints(80).length * Integer.BYTES;
    }

    assertThat(bytes).isEqualTo(1_500L * 80 * (Long.BYTES + Integer.BYTES));
  }

  @Test
  void anArrayIsUsedAgainUntilABatchNeedsALongerOne() {
    long[] first = supply.longs(80);
    int[] codes = supply.ints(80);
    supply.takeBack();
    assertThat(supply.longs(70)).isSameAs(first);
    assertThat(supply.ints(70)).isSameAs(codes);

    supply.takeBack();

    assertThat(supply.longs(81)).hasSize(81);
    assertThat(supply.ints(81)).hasSize(81);
  }
}
