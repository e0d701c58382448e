package winnow.query.projection.learn;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RowsBelowTest {
  @Test
  void theyAreGuessedForATableAloneOrAmongOthers() {
    assertThat(Review.rowsBelow(300, 40_000, 40_000)).isEqualTo(300);
    assertThat(Review.rowsBelow(300, 10_000, 40_000)).isEqualTo(75);
  }
}
