package winnow.rows.freeze;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.catalog.TimeSpan;

class TimeClustersTest {
  private static final long DAY = 86_400_000_000L;
  private static final long TODAY = 9_000 * DAY;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void rowsThatAreYearsLateLeaveTheDaysBetweenOut() {
    TimeSpan span =
        spanOf(
            LongStream.range(0, 100_000)
                .map(
                    row ->
                        row % 1000 == 7
                            ? TODAY - random.nextLong(400 * DAY, 2000 * DAY)
                            : TODAY + random.nextLong(DAY))
                .toArray());

    assertThat(holds(span, TODAY - DAY / 100)).isFalse();
    assertThat(holds(span, TODAY - 390 * DAY)).isFalse();
  }

  @Test
  void aSpanHoldsEveryTimeWhateverTheirDistances() {
    int withGaps = 0;
    for (int turn = 0; turn < 20_000; turn++) {
      long[] times = LongStream.generate(this::anyTime).limit(random.nextInt(1, 7)).toArray();
      TimeSpan span = spanOf(times);

      assertThat(Arrays.stream(times)).allMatch(time -> holds(span, time));
      assertThat(span.least()).isEqualTo(Arrays.stream(times).min().orElseThrow());
      assertThat(span.greatest()).isEqualTo(Arrays.stream(times).max().orElseThrow());
      withGaps += span.gap() == 0 ? 0 : 1;
    }
    assertThat(withGaps).isGreaterThan(10_000);
  }

  @Test
  void noTimesGiveAnEmptySpan() {
    assertThat(spanOf()).isEqualTo(new TimeSpan(3, Long.MAX_VALUE, Long.MIN_VALUE));
  }

  private long anyTime() {
    return switch (random.nextInt(12)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      default -> random.nextLong() >> random.nextInt(Long.SIZE);
    };
  }

  private static TimeSpan spanOf(long... times) {
    TimeClusters clusters = new TimeClusters();
    clusters.addAll(new LongColumn(times, null, times.length), 0, times.length);
    return clusters.span(3);
  }

  private static boolean holds(TimeSpan span, long time) {
    return span.ranges().stream()
        .anyMatch(range -> range.least() <= time && time <= range.greatest());
  }
}
