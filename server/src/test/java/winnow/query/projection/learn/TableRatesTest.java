package winnow.query.projection.learn;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TableRatesTest {
  private long rows;
  private long now;
  private final TableRates rates = new TableRates(_ -> rows, () -> rows);

  private double after(int seconds, long rowsPerSecond) {
    for (int second = 0; second < seconds; second++) {
      rates.tick(now);
      var _ = rates.rowsPerSecond(1, now);
      now += 1000;
      rows += rowsPerSecond;
    }
    return rates.rowsPerSecond(1, now);
  }

  @Test
  void aLoadThatHasEndedSoonNoLongerCounts() {
    assertThat(after(600, 9_000_000)).isEqualTo(9_000_000);
    assertThat(after(20, 150_000)).isEqualTo(150_000);
  }

  @Test
  void aBurstCountsOnlyInPart() {
    assertThat(after(600, 100_000)).isEqualTo(100_000);
    assertThat(after(15, 1_000_000)).isLessThan(200_000);
  }
}
