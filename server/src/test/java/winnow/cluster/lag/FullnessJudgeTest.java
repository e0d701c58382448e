package winnow.cluster.lag;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class FullnessJudgeTest {
  private final FullnessJudge judge = new FullnessJudge(0);
  private long nowMillis;

  @Test
  void neitherBurstsNorALoadThatAllShareCount() {
    for (int burst = 0; burst < 20; burst++) {
      assertThat(isFullAfter(4, 100, 20)).isFalse();
      assertThat(isFullAfter(4, 20, 20)).isFalse();
    }
    assertThat(isFullAfter(60, 100, 55)).isFalse();
    assertThat(isFullAfter(60, 55, 45)).isFalse();
    assertThat(isFullAfter(60, 40, 5)).isFalse();
  }

  @Test
  void theMarkStaysUntilThereIsRoomAndLongerAfterARelapse() {
    assertThat(isFullAfter(6, 60, 30)).isTrue();
    assertThat(isFullAfter(120, 40, 30)).isTrue();
    assertThat(isFullAfter(6, 20, 30)).isFalse();

    assertThat(isFullAfter(6, 60, 30)).isTrue();
    assertThat(isFullAfter(239, 20, 30)).isTrue();
    assertThat(isFullAfter(1, 20, 30)).isFalse();
  }

  private boolean isFullAfter(int seconds, int percent, int peersPercent) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1000;
      judge.note(percent, OptionalInt.of(peersPercent), nowMillis);
    }
    return judge.isFull();
  }
}
