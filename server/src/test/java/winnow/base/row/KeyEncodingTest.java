package winnow.base.row;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyEncodingTest {
  @Test
  void movingTheBorderBetweenColumnsChangesTheKey() {
    BytesColumn keys =
        KeyEncoding.encode(
            Batch.of(BytesColumn.of("ab", "a", "ab"), BytesColumn.of("c", "bc", "c")));
    assertThat(keys.copy(0)).isNotEqualTo(keys.copy(1)).isEqualTo(keys.copy(2));
  }

  @Test
  void aDictionaryGivesTheSameBytesAsPlainText() {
    Column coded = new DictColumn(new int[] {1}, BytesColumn.of("x", "y"), null, 1);
    assertThat(KeyEncoding.encode(Batch.of(coded, LongColumn.of(258))).copy(0))
        .isEqualTo(KeyEncoding.encode(Batch.of(BytesColumn.of("y"), LongColumn.of(258))).copy(0))
        .containsExactly(0, 0, 0, 1, 'y', 0, 0, 0, 0, 0, 0, 1, 2);
  }
}
