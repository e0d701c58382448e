package winnow.verdict.round.credit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.host.Settings;
import winnow.sim.SimHost;
import winnow.sim.SimNode;
import winnow.sim.World;

class PromptRowsTest {
  private static final long FAST = 100_000;

  private final Set<Integer> uncached = new HashSet<>();
  private final World world =
      new World(1, new Settings(Map.of("order.backlogWidening", "8")), (host, _) -> answer(host));
  private final List<SimNode> nodes = world.addNodes(3);
  private final Terms terms =
      Terms.of(world.consensus().state().cluster(), nodes.getFirst().host());
  private final PromptRows prompt = new PromptRows(nodes.getFirst().host());
  private long watermark;
  private int questions;

  @Test
  void withCachedIndexesTheyAreWhatWasJustJudgedUpToALimit() {
    assertThat(after(2_000, 1_000) / 1_000).isBetween(terms.aimMillis() - 1, terms.aimMillis());
    assertThat(after(2_000, FAST)).isEqualTo(8 * terms.coldRows());
    assertThat(after(600, 10)).isEqualTo(terms.coldRows());
  }

  @Test
  void oneUncachedIndexNarrowsThemForLong() {
    after(2_000, FAST);
    uncached.add(3);
    assertThat(after(2 * PromptRows.ASK_MILLIS, FAST)).isEqualTo(terms.coldRows());
    uncached.clear();
    assertThat(after(PromptRows.DOUBT_MILLIS - 1_000, FAST)).isEqualTo(terms.coldRows());
    assertThat(after(2_000, FAST)).isGreaterThan(terms.coldRows());
  }

  @Test
  void aSilentNodeNarrowsThem() {
    after(2_000, FAST);
    nodes.getLast().pause(5_000);
    assertThat(after(PromptRows.TRUST_MILLIS + 10, FAST)).isEqualTo(terms.coldRows());
  }

  @Test
  void aLightLoadAsksNobody() {
    assertThat(after(2_000, 100)).isEqualTo(terms.coldRows());
    assertThat(questions).isZero();
  }

  private long after(long millis, long rowsPerMilli) {
    for (long passed = 0; passed < millis; passed += 10) {
      prompt.at(watermark, terms);
      world.runFor(10);
      watermark += 10 * rowsPerMilli;
    }
    return prompt.at(watermark, terms);
  }

  private void answer(SimHost host) {
    host.network()
        .serve(
            PromptRows.AskCached.class,
            Runnable::run,
            (_, _) -> {
              questions++;
              return CompletableFuture.completedFuture(!uncached.contains(host.id()));
            });
  }
}
