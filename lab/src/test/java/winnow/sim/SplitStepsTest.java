package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The slices of a projection get their new groups from its standbys, in a large cluster. */
class SplitStepsTest {
  private static final int SLICES = 4;

  /** A round has several stretches. */
  private final KeptCounts kept = new KeptCounts(500, SLICES, 65_536);

  @Test
  void noSliceAsksTheHoldersItselfEvenIfSplittersAreLostOrStandStill() {
    double ownReads = kept.steps("shared", "long", "gap");
    List<KeptCounts.Answer> answers = kept.readFor(1500);
    List<SimNode> harmed =
        List.of(kept.node(kept.keepers.get(0).get(1)), kept.node(kept.keepers.get(2).get(2)));
    kept.run.keepOff(harmed);
    harmed.getFirst().kill();
    harmed.getLast().pause(150_000);
    answers.addAll(kept.readFor(4000));
    assertThat(kept.steps("shared", "long", "gap")).isEqualTo(ownReads);
    assertThat(kept.steps("split")).isGreaterThan(10 * SLICES);
    kept.check(answers);
  }

  /**
   * Only its groups stand still, or reads would also wait for it as a holder and a corner. A step
   * that asked it first would take 300 ms.
   */
  @Test
  void aSplitterThatWasOutrunIsGoneRound() {
    SimHost slow = kept.node(kept.keepers.get(1).get(1)).host();
    slow.setStalled("keep", true);
    List<KeptCounts.Answer> answers = kept.readFor(3000);
    for (int read = 0; read < 40; read++) {
      answers.addAll(kept.readFor(50));
      kept.run.world.runUntil(answers.getLast().groups()::isDone, 200);
    }
    slow.setStalled("keep", false);
    answers.addAll(kept.readFor(500));
    kept.check(answers);
  }

  /** On such cores, any splitter is outrun now and then. */
  @Test
  void slicesAgreeOnTheirSplittersUnderLoad() {
    KeptCounts many = new KeptCounts(500, 8, 65_536);
    many.run.limitCores(10);
    many.readFor(3000);
    double read = many.splitNumbers();
    long from = many.run.state().watermark();
    many.readFor(10_000);
    double numbers = (double) (many.run.state().watermark() - from);
    assertThat((many.splitNumbers() - read) / numbers).isBetween(0.7, 1.3);
  }

  @Test
  void slicesAskTheHoldersIfNoSplitterIsLeft() {
    KeptCounts two = new KeptCounts(500, 2, 65_536);
    two.run.keepOff(two.splitters());
    two.splitters().forEach(SimNode::kill);
    two.run.world.runFor(8000);
    two.check(two.readFor(2000));
  }

  @Test
  void aKeeperThatFellFarBehindComesBackToThem() {
    kept.node(kept.keepers.get(1).getFirst()).pause(7000);
    kept.run.world.runFor(15_000);
    List<KeptCounts.Answer> answers = kept.readFor(2000);
    double ownReads = kept.steps("shared", "long", "gap");
    answers.addAll(kept.readFor(1000));
    assertThat(kept.steps("shared", "long", "gap")).isEqualTo(ownReads);
    kept.check(answers);
  }
}
