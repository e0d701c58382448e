package winnow.base.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeqMapTest {
  private final SeqMap map = SeqMap.EMPTY.plus(2, 10).plus(3, 12).plus(6, 20);

  @Test
  void offsetsAndNumbersConvertBothWays() {
    long[] seqs = {10, 11, 12, 20, 21, 22};
    assertThat(map.seqs(0, 6)).isEqualTo(seqs);
    assertThat(map.seqs(1, 4)).containsExactly(11, 12, 20);
    for (long seq = 0; seq < 30; seq++) {
      long limit = seq;
      assertThat(map.rowsBelow(seq)).isEqualTo(LongStream.of(seqs).filter(s -> s < limit).count());
    }
  }

  @Test
  void twoSuccessorsOfOneMapDoNotDisturbEachOther() {
    SeqMap first = map.plus(7, 30);
    SeqMap second = map.plus(8, 40);
    assertThat(map.rows()).isEqualTo(6);
    assertThat(first.seqAt(6)).isEqualTo(30);
    assertThat(SeqMap.fromWire(second.toWire()).seqAt(7)).isEqualTo(41);
  }
}
