package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Floats;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.Batches;

class SketchTest {
  /**
   * A few counters keep seven bits of their fraction. Many travel as bytes, which keep four, and
   * tell nothing apart that is nearly sixteen doublings below the top.
   */
  private static double mostOf(float counter, int additions, float top) {
    return additions < 100_000 || counter == 0
        ? counter * (1 + 0x1p-7)
        : Math.max(counter * (1 + 0x1p-4), top * Math.pow(2, -15.7));
  }

  @Test
  void aFewGiantsDoNotLiftTheOtherCounters() {
    float[] counters = new float[1 << 19];
    Arrays.fill(counters, 3);
    counters[5] = 1e30f;
    counters[6] = Float.POSITIVE_INFINITY;
    Batch sent = Sketch.toBatch(counters);
    float[] got = new Sketch(19, false, false, null).sum(Batches.of(List.of(sent)));

    assertThat(got[4]).isBetween(3f, 3.2f);
    assertThat(Math.min(got[5], got[6])).isGreaterThanOrEqualTo(1e30f);
    assertThat(sent.sizeBytes()).isLessThan(64L + counters.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 20_000, 400_000})
  void countersTravelRoundedUpAndFewOfThemTravelSmall(int additions) {
    Sketch sketch = new Sketch(19, false, false, null);
    SplittableRandom random = new SplittableRandom(additions);
    float[] counters = new float[sketch.size()];
    for (int i = 0; i < additions; i++) {
      sketch.add(counters, i == 0 ? -1 : random.nextLong(), 1 + random.nextInt(1_000_000));
    }
    Batch sent = Sketch.toBatch(counters);
    float top = Floats.max(counters);
    float[] twice = sketch.sum(Batches.of(List.of(sent, sent)));
    assertThat(
            IntStream.range(0, counters.length)
                .filter(
                    i ->
                        twice[i] < 2 * counters[i]
                            || twice[i] > 2 * mostOf(counters[i], additions, top)))
        .isEmpty();
    assertThat(sent.sizeBytes()).isLessThan(64 + 8L * additions);
  }
}
