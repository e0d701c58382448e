package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.verdict.index.BadMemory;
import winnow.verdict.shard.Judging;

/** A lone node has neither a sibling nor a recheck to find a wrong verdict. */
class SpoiledMaximaTest {
  /** With a wait, a checkpoint meets the damage before any key does. */
  @ParameterizedTest
  @ValueSource(longs = {0, 120_000})
  void resendsLoseOnALoneNode(long waitMillis) {
    KeyedTable t = new KeyedTable(1, 1, Map.of());
    t.write(0, 100, 1);
    ((Judging) t.services(t.node(0)).lookup()).indexes().forEach(BadMemory::spoilMaxima);
    t.world.runFor(waitMillis);

    t.write(0, 200, 2);

    assertThat(t.state().order().excluded()).isEqualTo(100);
    assertThat(t.winners()).hasSize(200);
  }
}
