package winnow.query.exec.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

class KeyFilterTest {
  private static final int KEYS = 3001;

  @ParameterizedTest
  @CsvSource({
    "-5000, 5000, 0",
    "-9223372036854775808, -9223372036854700000, 0",
    "9223372036854700000, 9223372036854775807, 0",
    "0, 1000000000000, 60",
    "-9223372036854775808, 9223372036854775807, 60"
  })
  void passesEveryKeyAndFewOthers(long low, long high, int mostOthers) {
    long[] keys = new SplittableRandom(1).longs(KEYS, low, high).map(key -> key & ~1).toArray();
    Expr test = KeyFilter.of(List.of(LongColumn.of(keys))).test(new Expr.Ref(0, Type.INT8));
    long[] others =
        LongStream.concat(Arrays.stream(keys), LongStream.of(Long.MIN_VALUE, 0, Long.MAX_VALUE))
            .map(key -> key | 1)
            .toArray();

    assertThat(passing(test, keys)).isEqualTo(KEYS);
    assertThat(passing(test, others)).isLessThanOrEqualTo(mostOthers);
  }

  private static int passing(Expr test, long[] values) {
    int count = values.length;
    return KeyFilter.select(
        (Expr.Call) test, values, Vectors.ascending(count), count, new int[count]);
  }
}
