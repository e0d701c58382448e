package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.cluster.ledger.RunningReads;

/** Expired rows that a read needs, whose node does not answer for a while. */
class PausedReaderTest {
  private final KeyedTable t = new KeyedTable(1, 3, Map.of("extent.rows", "100"));
  private long watermark;

  @BeforeEach
  void expireAll() {
    t.write(0, 100, 1);
    watermark = t.world.await(t.node(0).ledger().read()).watermark();
    t.expireBefore(watermark, 100);
  }

  /** The first poll comes after 20 s. One of the nodes leads. */
  @ParameterizedTest
  @CsvSource({"0, 15000", "1, 15000", "2, 15000", "0, 90000", "1, 90000", "2, 90000"})
  void aPausedNodeKeepsTheRowsOfItsReads(int position, long pauseAtMillis) {
    SimNode node = t.node(position);
    try (RunningReads.Hold _ = read(node)) {
      t.world.runFor(pauseAtMillis);
      node.pause(30_000);
      t.world.runFor(90_000);

      assertThat(isFreed()).isFalse();
    }
    t.world.runFor(15_000);
    assertThat(isFreed()).isTrue();
  }

  @Test
  void theReadsOfADeadNodeEnd() {
    var _ = read(t.node(2));
    t.world.runFor(25_000);
    t.node(2).kill();
    t.world.runFor(90_000);

    assertThat(isFreed()).isTrue();
  }

  private RunningReads.Hold read(SimNode node) {
    return t.services(node).running().hold(Set.of(t.table.id()), watermark);
  }

  private boolean isFreed() {
    return t.state().catalog().floorOf(t.table.id()).freed() > 0;
  }
}
