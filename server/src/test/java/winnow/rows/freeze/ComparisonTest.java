package winnow.rows.freeze;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.base.row.BytesColumn;
import winnow.base.row.DictColumn;

class ComparisonTest {
  private static final String PADDING = "p".repeat(20);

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
    BytesColumn dictionary = BytesColumn.of(coded, "other", PADDING);
    return Comparison.agree(
        BytesColumn.of(logged, PADDING), new DictColumn(new int[] {0, 2}, dictionary, null, 2));
  }
}
