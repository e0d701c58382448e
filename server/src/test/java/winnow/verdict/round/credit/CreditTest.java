package winnow.verdict.round.credit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.raft.Clusters;

class CreditTest {
  private static final long KEYS_PER_NODE = 200_000;

  private final Cluster sixty = Clusters.inZones("a".repeat(60)).cluster();
  private final long leastRows = KEYS_PER_NODE * 60 / sixty.copies();

  @Test
  void itWidensOnALargeClusterWhoseRoundsTakeOverAFifthOfASecond() {
    assertThat(rowsAfterTenSeconds(350)).isEqualTo(4 * leastRows);
  }

  @Test
  void itStaysNarrowWhileTheShardsAreSlow() {
    assertThat(rowsAfterTenSeconds(2000)).isEqualTo(leastRows / 20);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 1_000, 5_000})
  void itIsWhatShardsOfASteadySpeedJudgeInASecondAndAHalf(long rowsPerMilli) {
    Credit credit = new Credit();
    Terms terms = termsOn(256 << 20);
    long rows = 0;
    for (long now = 0; now < 10_000; now += 10) {
      rows = credit.keys(now * rowsPerMilli, now, terms.leastRows(), terms);
    }
    assertThat(rows / rowsPerMilli).isBetween(1_490L, 1_500L);
  }

  @Test
  void wholeMachinesStartWithMoreButNeverWithMoreThanTheyCouldJudgeCold() {
    Terms terms = termsOn(64L << 30);
    assertThat(terms.leastRows()).isEqualTo(leastRows / 5).isLessThan(terms.coldRows());
  }

  private Terms termsOn(long heapBytes) {
    return Terms.of(sixty, new Settings(Map.of()), heapBytes);
  }

  /** The shards judge one window's rows in this time, evenly. */
  private long rowsAfterTenSeconds(long millisPerWindow) {
    Credit credit = new Credit();
    Terms terms = termsOn(256 << 20);
    long watermark = 0;
    long rows = 0;
    for (long now = 0; now < 10_000; now += 10) {
      rows = credit.keys(watermark, now, terms.leastRows(), terms);
      watermark += rows * 10 / millisPerWindow;
    }
    return rows;
  }
}
