package winnow.query.projection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.base.row.SqlState;

class FailingTest {
  @Test
  void workThatMostlyFailsCountsAsFailingForEverLonger() {
    assertThat(netMillisAfter(9000, 1000)).isGreaterThan(60_000);
  }

  @Test
  void workThatMostlySucceedsDoesNot() {
    assertThat(netMillisAfter(4000, 6000)).isZero();
  }

  private static long netMillisAfter(int failingMillis, int soundMillis) {
    Failing work = new Failing();
    long now = 0;
    for (int round = 0; round < 10; round++) {
      work.note(SqlState.OUT_OF_MEMORY, now);
      now += failingMillis;
      work.clear(now);
      assertThat(work.netMillis(now)).isZero();
      now += soundMillis;
    }
    work.note(SqlState.OUT_OF_MEMORY, now);
    return work.netMillis(now);
  }
}
