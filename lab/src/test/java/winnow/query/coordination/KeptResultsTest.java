package winnow.query.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.base.host.Network;
import winnow.base.host.Settings;
import winnow.base.row.Type;
import winnow.query.coordination.KeptResults.Recalled;
import winnow.query.coordination.ResultCache.Question;
import winnow.query.coordination.ResultCache.Version;
import winnow.query.plan.Plan;
import winnow.query.schedule.Priority;
import winnow.sim.SimNode;
import winnow.sim.World;

class KeptResultsTest {
  private static final long WATERMARK = 10;
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final Question QUESTION =
      new Question(new Plan.Input(0, List.of(Type.INT8)), "UTC", 0, 0, false);

  private final World world =
      new World(
          1,
          Settings.DEFAULTS,
          (host, _) -> KeptResults.serve(host, host.loop("cache"), new ResultCache(host, 1 << 20)));
  private final List<SimNode> nodes = world.addNodes(3);
  private final int keeper = nodes.get(0).id();
  private final Network maker = nodes.get(1).host().network();
  private final Network asker = nodes.get(2).host().network();

  @Test
  void aResultThatTakesLongIsStillMadeOnce() {
    assertThat(recall(maker).underWay()).isFalse();
    for (int second = 0; second < 20; second++) {
      CompletableFuture<Recalled> news = awaitNews();
      maker.send(keeper, new KeptResults.Working(QUESTION, WATERMARK));
      assertThat(world.await(news).underWay()).isTrue();
      assertThat(recall(asker).underWay()).isTrue();
    }

    CompletableFuture<Recalled> news = awaitNews();
    Version made = Version.at(WATERMARK, List.of(), null);
    maker.send(keeper, new KeptResults.Offer(QUESTION, WATERMARK, made));
    assertThat(world.await(news)).isEqualTo(new Recalled(made, false));
  }

  @Test
  void anAskerTakesOverFromAMakerThatFallsSilent() {
    recall(maker);
    maker.send(keeper, new KeptResults.Working(QUESTION, WATERMARK));
    world.runFor(500);

    assertThat(world.await(awaitNews())).isEqualTo(new Recalled(null, false));
    assertThat(recall(asker).underWay()).isFalse();
    assertThat(recall(maker).underWay()).isTrue();
  }

  private Recalled recall(Network from) {
    KeptResults.Recall recall = new KeptResults.Recall(QUESTION, WATERMARK, Priority.NORMAL);
    return world.await(from.call(keeper, recall, TIMEOUT_MILLIS));
  }

  /** Asks, and lets a second pass. */
  private CompletableFuture<Recalled> awaitNews() {
    CompletableFuture<Recalled> news =
        asker.call(keeper, new KeptResults.Await(QUESTION, WATERMARK), TIMEOUT_MILLIS);
    world.runFor(1000);
    return news;
  }
}
