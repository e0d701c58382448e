package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.Batches;

class SketchTest {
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
    float[] twice = sketch.sum(Batches.of(List.of(sent, sent)));
    assertThat(
            IntStream.range(0, counters.length)
                .filter(i -> twice[i] < 2 * counters[i] || twice[i] > 2.02 * counters[i]))
        .isEmpty();
    assertThat(sent.sizeBytes()).isLessThan(64 + 8L * additions);
  }
}
