package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.verdict.shard.IndexProgress;

/** A restore waits only for those copies of the key index that it can see catch up. */
class IndexProgressTest {
  private final KeyedTable t = new KeyedTable(1, 3, Map.of());

  @Test
  void aNodeWhoseDiskIsFullIsNotWaitedFor() {
    t.node(2).disk().setFull(true);
    t.write(0, 1000, 1);
    t.world.runFor(5_000);
    assertThat(copiesBehind()).isZero();
  }

  @Test
  void aNodeBeyondACutLinkIsNotWaitedFor() {
    t.write(0, 1000, 1);
    t.world.runFor(5_000);
    t.world.wires().cut(t.node(1), t.node(2));
    assertThat(copiesBehind()).isZero();
  }

  private long copiesBehind() {
    return t.world.await(IndexProgress.copiesBehind(t.node(1).host().network(), t.state()));
  }
}
