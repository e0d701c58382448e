package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.StatedLimit;

class RestoredNumbersTest {
  private static final long NOW = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final long MINUTE = 60_000;
  private static final long ROWS = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aLaterRestoreNumbersHigherWhicheverBackupItTakes() {
    long reached = ROWS;
    for (int restores = 1; restores <= 20; restores++) {
      long first = firstNewSeq(reached, NOW + restores * MINUTE);
      assertThat(first).isGreaterThan(reached + ROWS);
      reached = first + ROWS;
      assertThat(firstNewSeq(ROWS, NOW + (restores + 1) * MINUTE)).isGreaterThan(reached);
    }
  }

  @Test
  void aClockThatIsFarBehindStillLeavesAWideGap() {
    for (long watermark : new long[] {ROWS, firstNewSeq(ROWS, NOW)}) {
      for (long wrong : new long[] {0, NOW - 1000 * MINUTE}) {
        assertThat(firstNewSeq(watermark, wrong)).isGreaterThanOrEqualTo(watermark + (1L << 40));
      }
    }
  }

  @Test
  void aRestoreOneSecondLaterNumbersAboveMillionsOfRows() {
    for (int tries = 0; tries < 10_000; tries++) {
      assertThat(firstNewSeq(ROWS, NOW + 1000)).isGreaterThan(firstNewSeq(ROWS, NOW) + 8 * ROWS);
    }
  }

  @Test
  void twoRestoresUnderAClockThatIsBehindTheBackupHardlyEverShareANumber() {
    long saved = firstNewSeq(ROWS, NOW + 60 * MINUTE) + ROWS;

    assertThat(meetingsInAThousand(saved, NOW, 1_000 * ROWS)).isLessThan(3);
    assertThat(meetingsInAThousand(ROWS, 0, 1_000 * ROWS)).isLessThan(3);
  }

  @Test
  void norDoSmallClustersWhoseClocksShowTheSameTime() {
    assertThat(meetingsInAThousand(ROWS, NOW, 1_000)).isLessThan(3);
  }

  @Test
  void largeClustersWhoseClocksShowTheSameTimeDo() {
    int meetings = meetingsInAThousand(ROWS, NOW, 100 * ROWS);

    StatedLimit.shows("to be less than", () -> assertThat(meetings).isLessThan(3));
  }

  /** How often a job at the end of one restored cluster's rows lies among another's. */
  private int meetingsInAThousand(long saved, long wallMillis, long rows) {
    int meetings = 0;
    for (int tries = 0; tries < 1000; tries++) {
      long position = firstNewSeq(saved, wallMillis) + rows;
      long later = firstNewSeq(saved, wallMillis);
      meetings += later < position && position <= later + 2 * rows ? 1 : 0;
    }
    return meetings;
  }

  private long firstNewSeq(long watermark, long wallMillis) {
    return Restoration.firstNewSeq(watermark, wallMillis, random);
  }

  @Test
  void numbersAreExactInADoubleUntil2042() {
    long last = Instant.parse("2042-01-01T00:00:00Z").toEpochMilli();
    assertThat(firstNewSeq(ROWS, last)).isLessThan(1L << 53);
  }
}
