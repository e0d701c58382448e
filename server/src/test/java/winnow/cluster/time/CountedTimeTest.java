package winnow.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** One row arrives in each minute that the cluster runs, so a watermark is a count of minutes. */
class CountedTimeTest {
  private static final long MINUTE = 60_000;
  private static final long KEPT_MINUTES = 500;

  private final NavigableMap<Long, Long> stamps = new TreeMap<>();
  private CountedTime time = CountedTime.startingAt(0, 0);
  private long minutes;
  private long errorMillis;

  @Test
  void noJumpsMakeARowSeemOlderOrThePresentLaterThanTheyAre() {
    Random random = new Random(1);
    while (minutes < 20_000) {
      if (random.nextInt(8) == 0) {
        errorMillis = random.nextLong(-1000, 1000) * MINUTE;
      }
      runAMinute(random.nextBoolean());
      assertThat(floor()).isLessThanOrEqualTo(Math.max(0, minutes - KEPT_MINUTES));
      assertThat(time.trustedMillis()).isLessThanOrEqualTo(minutes * MINUTE);
    }
    assertThat(floor()).isGreaterThan(15_000);
  }

  @Test
  void rowsThatCameAfterAStopExpireOnTimeWithoutAConfirmation() {
    while (minutes < 700) {
      errorMillis = minutes < 100 ? 0 : 50_000 * MINUTE;
      runAMinute(false);
    }
    assertThat(floor()).isEqualTo(minutes - KEPT_MINUTES);
  }

  @Test
  void aConfirmationDoesNotCoverAWrongStartThatHasBeenPutRight() {
    runAMinute(true);
    errorMillis = 50_000 * MINUTE;
    runAMinute(false);
    errorMillis = 0;
    runAMinute(true);
    time = time.confirmed();
    errorMillis = 50_000 * MINUTE;
    runAMinute(false);
    assertThat(floor()).isZero();
    assertThat(time.isAlarming()).isTrue();
  }

  @Test
  void aShortStopIsMadeUpUnasked() {
    errorMillis = MINUTE;
    while (minutes < 1_100) {
      runAMinute(false);
      assertThat(time.isAlarming()).isFalse();
    }
    assertThat(time.leadMillis()).isZero();
  }

  @Test
  void aStopOfAnEmptyClusterDoesNotKeepTheRowsThatARestoreBrings() {
    time = time.at(MINUTE, 2 * MINUTE, 0, false).forOlderBackup(1000);
    time = time.at(2 * MINUTE, 4 * MINUTE, 1000, false);
    stamps.put(-2 * KEPT_MINUTES * MINUTE, 1000L);
    assertThat(floor()).isEqualTo(1000);
  }

  private void runAMinute(boolean watched) {
    long clockMillis = ++minutes * MINUTE + errorMillis;
    stamps.put(stamps.isEmpty() ? clockMillis : Math.max(clockMillis, stamps.lastKey()), minutes);
    time = time.at(minutes * MINUTE, clockMillis, minutes, watched);
  }

  private long floor() {
    return time.watermarkOfAge(
        millis -> millis - KEPT_MINUTES * MINUTE,
        millis -> {
          Map.Entry<Long, Long> stamp = stamps.floorEntry(millis);
          return stamp == null ? 0 : stamp.getValue();
        });
  }
}
