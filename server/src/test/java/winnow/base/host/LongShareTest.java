package winnow.base.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongShareTest {
  private static final int CORES = 8;
  private static final int LOOK_MILLIS = 100;
  private static final int LOOKS = 1000;

  private record Outcome(double cores, int looksGivingWay) {}

  @Test
  void workersThatFindEnoughIdleCoresGoOnGivingWay() {
    assertThat(run(20, 4.5, 7).looksGivingWay).isEqualTo(LOOKS);
    assertThat(run(1, 0.9, 1).looksGivingWay).isEqualTo(LOOKS);
    assertThat(run(0, 0, 0).looksGivingWay).isEqualTo(LOOKS);
  }

  @Test
  void workersThatFindNoneStillGetHalfOfTheCores() {
    Outcome outcome = run(20, 0, 7);
    assertThat(outcome.cores).isBetween(3.9, 4.1);
    assertThat(outcome.looksGivingWay).isGreaterThan(LOOKS / 3);
  }

  @Test
  void workersThatGetLessEvenAsEqualsStopGivingWay() {
    assertThat(run(20, 0, 3).looksGivingWay).isLessThan(5);
  }

  private static Outcome run(int runnable, double coresGivingWay, double coresAsEquals) {
    LongShare share = new LongShare();
    boolean givingWay = true;
    long ranMillis = 0;
    int looks = 0;
    for (int look = 0; look < LOOKS; look++) {
      long ran = Math.round(LOOK_MILLIS * (givingWay ? coresGivingWay : coresAsEquals));
      ranMillis += ran;
      givingWay = share.mayGiveWay(new LongWorkers.Use(runnable, ran, ran), LOOK_MILLIS, CORES);
      looks += givingWay ? 1 : 0;
    }
    return new Outcome((double) ranMillis / LOOKS / LOOK_MILLIS, looks);
  }
}
