package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import winnow.StatedLimit;

class RestoredNumbersTest {
  private static final long NOW = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final long MINUTE = 60_000;
  private static final long ROWS = 1_000_000;

  @Test
  void aLaterRestoreNumbersHigherWhicheverBackupItTakes() {
    long reached = ROWS;
    for (int restores = 1; restores <= 20; restores++) {
      long first = Restoration.firstNewSeq(reached, NOW + restores * MINUTE);
      assertThat(first).isGreaterThan(reached + ROWS);
      reached = first + ROWS;
      assertThat(Restoration.firstNewSeq(ROWS, NOW + (restores + 1) * MINUTE))
          .isGreaterThan(reached);
    }
  }

  @Test
  void aClockThatIsFarBehindStillLeavesAWideGap() {
    for (long watermark : new long[] {ROWS, Restoration.firstNewSeq(ROWS, NOW)}) {
      for (long wrong : new long[] {0, NOW - 1000 * MINUTE}) {
        assertThat(Restoration.firstNewSeq(watermark, wrong))
            .isGreaterThanOrEqualTo(watermark + (1L << 40));
      }
    }
  }

  @Test
  void aBackupFromAheadOfTheClockNumbersHigherAtItsLaterRestore() {
    long saved = Restoration.firstNewSeq(ROWS, NOW + 60 * MINUTE) + ROWS;
    long earlier = Restoration.firstNewSeq(saved, NOW);
    long later = Restoration.firstNewSeq(saved, NOW + 120 * MINUTE);

    StatedLimit.shows("to be greater than", () -> assertThat(later).isGreaterThan(earlier));
  }

  @Test
  void numbersAreExactInADoubleUntil2042() {
    long last = Instant.parse("2042-01-01T00:00:00Z").toEpochMilli();
    assertThat(Restoration.firstNewSeq(ROWS, last)).isLessThan(1L << 53);
  }
}
