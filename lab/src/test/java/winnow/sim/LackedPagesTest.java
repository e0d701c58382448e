package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.TimelineCommand;
import winnow.node.Census;

/** When a new voter counts, although it has failed to fetch pages of old times. */
class LackedPagesTest {
  private static final String FILE = "timeline/stamps";

  private final KeyedTable t = new KeyedTable(1, 1, Map.of());

  @Test
  void notWhileAnotherNodeMayHaveThem() {
    growWithOldTimes();
    t.node(0).kill();
    letAllVote();
    t.world.runFor(20_000);
    t.node(0).start();

    awaitTolerance();

    byte[] pages = t.node(0).host().disk().readAll(FILE);
    for (SimNode node : t.world.nodes()) {
      assertThat(node.host().disk().readAll(FILE).length).isEqualTo(pages.length);
    }
  }

  @Test
  void onceEveryNodeHasSaidThatItLacksThem() {
    growWithOldTimes();
    t.node(0).kill();
    t.node(0).disk().lose(FILE);
    t.node(0).start();
    letAllVote();
    t.world.runFor(1_000);

    awaitTolerance();

    t.world.nodes().forEach(node -> assertThat(node.disk().names()).doesNotContain(FILE));
  }

  private void growWithOldTimes() {
    letAllVote();
    List<Stamp> stamps =
        LongStream.range(0, 20_000)
            .mapToObj(i -> new Stamp(i * 300, i * 300, i, i + 1, i, false))
            .toList();
    t.world.consensus().commit(new TimelineCommand.Import(stamps));
    t.world.runFor(3_000);
    assertThat(t.state().timeline().pages()).isGreaterThan(10);
    t.world.addNodes(2);
    t.world.runFor(3_000);
  }

  private void awaitTolerance() {
    for (int looks = 0;
        t.world.await(Census.take(t.node(1).host(), t.state())).mayLose() == 0;
        looks++) {
      assertThat(looks).isLessThan(600);
      t.world.runFor(100);
    }
  }

  private void letAllVote() {
    t.world
        .consensus()
        .commit(new MemberCommand.SetVoters(t.world.nodes().stream().map(SimNode::id).toList()));
  }
}
