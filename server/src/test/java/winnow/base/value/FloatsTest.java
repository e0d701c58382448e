package winnow.base.value;

import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;

class FloatsTest {
  @Test
  void plainDigitsOfAnyLengthRoundToTheNearestValue() {
    Random random = new Random(1);
    for (int trial = 0; trial < 50_000; trial++) {
      StringBuilder digits = new StringBuilder();
      random.ints(1 + random.nextInt(33), 0, 10).forEach(digits::append);
      digits.insert(random.nextInt(digits.length() + 1), random.nextInt(9) == 0 ? "" : ".");
      String text = (random.nextBoolean() ? "-" : "") + digits;
      assertThat(bits(Kind.FLOAT8, text))
          .as(text)
          .isEqualTo(Double.doubleToLongBits(Double.parseDouble(text)));
      assertThat(bits(Kind.FLOAT4, text))
          .as(text)
          .isEqualTo(Double.doubleToLongBits(Float.parseFloat(text)));
    }
  }

  private static long bits(Kind kind, String text) {
    return ((LongColumn) ValueReader.parse(Type.of(kind), UTC, text)).values()[0];
  }
}
