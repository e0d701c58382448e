package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.raft.Clusters;

class WindowTest {
  private static final long KEYS_PER_NODE = 200_000;

  private final Cluster sixty = Clusters.inZones("a".repeat(60)).cluster();
  private final long leastRows = Backlog.rowsFor(sixty, KEYS_PER_NODE);

  @Test
  void itWidensOnALargeClusterWhoseRoundsTakeOverAFifthOfASecond() {
    assertThat(rowsAfterTenSeconds(350)).isEqualTo(4 * leastRows);
  }

  @Test
  void itStaysNarrowWhileTheShardsAreSlow() {
    assertThat(rowsAfterTenSeconds(2000)).isEqualTo(leastRows / 20);
  }

  /** The shards judge one window's rows in this time, evenly. */
  private long rowsAfterTenSeconds(long millisPerWindow) {
    Window window = new Window(KEYS_PER_NODE);
    window.resize(sixty, Pace.of(sixty, new Settings(Map.of())));
    long watermark = 0;
    long rows = 0;
    for (long now = 0; now < 10_000; now += 10) {
      rows = window.rows(watermark, now);
      watermark += rows * 10 / millisPerWindow;
    }
    return rows;
  }
}
