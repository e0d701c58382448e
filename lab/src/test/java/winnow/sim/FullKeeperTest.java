package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;

/** A first keeper whose core stays full, in a large cluster. */
class FullKeeperTest {
  private static final int USUAL_SLOWNESS = 2;
  private static final int FULL_SLOWNESS = 12;

  private final KeptCounts kept = new KeptCounts(500, 4, 65_536);
  private final List<MemberCommand.SetLagging> marks = new ArrayList<>();
  private final SimNode first = kept.node(kept.keepers.get(1).getFirst());
  private final SimNode second = kept.node(kept.keepers.get(1).get(1));

  @BeforeEach
  void watchMarks() {
    kept.run
        .world
        .consensus()
        .observe(
            (command, _) -> {
              if (command instanceof MemberCommand.SetLagging mark
                  && mark.cause() != Member.LagCause.LEADING) {
                marks.add(mark);
              }
            });
  }

  @Test
  void itLeavesItsStepsToTheNextKeeperOnceAndKeepsItsKeys() {
    long keyMap = kept.run.state().keyMap().version();
    kept.run.world.nodes().forEach(node -> node.setSlowness(USUAL_SLOWNESS));
    first.setSlowness(FULL_SLOWNESS);
    List<KeptCounts.Answer> answers = kept.readFor(10_000);
    assertThat(kept.run.state().cluster().isFull(first.id())).isTrue();

    answers.addAll(kept.readFor(4_000));
    double ofFirst = steps(first);
    double ofSecond = steps(second);
    answers.addAll(kept.readFor(6_000));
    assertThat(steps(first)).isEqualTo(ofFirst);
    assertThat(steps(second)).isGreaterThan(ofSecond + 10);
    assertThat(marks)
        .containsExactly(new MemberCommand.SetLagging(first.id(), Member.LagCause.FULL));
    assertThat(kept.run.state().keyMap().version()).isEqualTo(keyMap);
    kept.check(answers);
  }

  @Test
  void nothingMovesWhenAllAreFull() {
    kept.run.world.nodes().forEach(node -> node.setSlowness(4 * FULL_SLOWNESS));
    kept.run.world.runFor(15_000);
    assertThat(marks).noneMatch(mark -> mark.cause() == Member.LagCause.FULL);
  }

  private static double steps(SimNode node) {
    return node.host().meters().find("winnow.query.groups.steps").counters().stream()
        .mapToDouble(Counter::count)
        .sum();
  }
}
