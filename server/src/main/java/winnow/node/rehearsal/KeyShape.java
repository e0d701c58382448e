package winnow.node.rehearsal;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** The kinds of id that take different ways through the code. */
enum KeyShape {
  DIGEST,
  COUNTER;

  String key(long number, RandomGenerator random) {
    return switch (this) {
      case DIGEST ->
          HexFormat.of().toHexDigits(random.nextLong())
              + HexFormat.of().toHexDigits(random.nextLong());
      case COUNTER -> "source-" + number / 1000 % 7 + "/item-" + (100_000_000 + number);
    };
  }
}
