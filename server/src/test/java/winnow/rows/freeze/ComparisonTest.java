package winnow.rows.freeze;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import winnow.base.row.BytesColumn;
import winnow.base.row.DictColumn;

class ComparisonTest {
  @Test
  void aCodedValueOfAnyLengthDiffersByAnyOneByteAndNotByItsNeighbours() {
    for (int length = 0; length <= 20; length++) {
      String value = "v".repeat(length);
      assertThat(agree(value, value)).isTrue();
      assertThat(agree(value, value + "p")).isFalse();
      for (int at = 0; at < length; at++) {
        assertThat(agree(value, value.substring(0, at) + "w" + value.substring(at + 1))).isFalse();
      }
    }
  }

  private static boolean agree(String logged, String coded) {
    BytesColumn dictionary = withRoom(BytesColumn.of(coded, "other", "ppp"));
    return Comparison.agree(
        withRoom(BytesColumn.of(logged, "ppp")),
        new DictColumn(new int[] {0, 2}, dictionary, null, 2));
  }

  /** Decoders leave such room, and short values are compared as words only if it is there. */
  private static BytesColumn withRoom(BytesColumn column) {
    return new BytesColumn(Arrays.copyOf(column.data(), 64), column.offsets(), null, column.size());
  }
}
