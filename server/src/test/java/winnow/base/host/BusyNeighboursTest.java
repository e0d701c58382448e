package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyNeighboursTest {
  private static final int LOOK_MILLIS = 100;
  private static final int LOOKS_IN_AN_HOUR = 36_000;

  @Test
  void workersThatOtherProgramsStarveSoonStopGivingWay() {
    assertThat(triesInAnHour(0.3)).isBetween(2, 8);
  }

  @Test
  void theNodesOwnLoadIsNoReasonToStop() {
    assertThat(triesInAnHour(0.8)).isEqualTo(LOOKS_IN_AN_HOUR);
  }

  @Test
  void neighboursThatAreBusyNowAndThenCostOnlySeconds() {
    BusyNeighbours neighbours = new BusyNeighbours();
    for (long now = 0; now < 600_000; now += 60_000) {
      neighbours.starved(0.1, now);
      assertThat(neighbours.mayBeThere(now + 1000)).isTrue();
      assertThat(neighbours.mayBeThere(now + 5000)).isFalse();
    }
  }

  private static int triesInAnHour(double usedPart) {
    BusyNeighbours neighbours = new BusyNeighbours();
    int tries = 0;
    for (long look = 0; look < LOOKS_IN_AN_HOUR; look++) {
      if (!neighbours.mayBeThere(look * LOOK_MILLIS)) {
        tries++;
        neighbours.starved(usedPart, look * LOOK_MILLIS);
      }
    }
    return tries;
  }
}
