package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Round;
import winnow.verdict.round.Report.Verdict;

/**
 * Two copies have previewed ten rows, of which 2 and 7 lose, and the round takes the first five.
 */
class VerdictTallyTest {
  private static final KeyMap.Range RANGE = new KeyMap.Range(0, 100, List.of(1, 2, 3));

  private final VerdictTally tally = new VerdictTally((_, _, _) -> false);
  private final Round previewed =
      new Round(
          0,
          0,
          10,
          List.of(new Round.Slice(1, 1, 0, 10, 0)),
          new KeyMap(1, List.of(RANGE), List.of()));

  @BeforeEach
  void previewAndShorten() {
    tally.add(answer(1, 10, 2, 7));
    tally.add(answer(2, 10, 2, 7));
    assertThat(tally.losers(previewed).toArray()).containsExactly(2, 7);
    tally.keepFirst(5);
    tally.notePreviewed();
  }

  @Test
  void copiesThatJudgeTheShorterRoundAlikeAreNotOutvoted() {
    assertThat(tally.losers(previewed.upTo(5)).toArray()).containsExactly(2);
    for (int node : RANGE.copies()) {
      tally.add(answer(node, 5, 2));
      assertThat(tally.takeOutvoted(0)).isEmpty();
      assertThat(tally.misjudged(0).toArray()).isEmpty();
    }
  }

  @Test
  void aCopyWithOtherLosersIsOutvoted() {
    tally.add(answer(3, 5));
    assertThat(tally.takeOutvoted(0)).extracting(Verdict::node).containsExactly(3);
  }

  @Test
  void aCopyThatHasJudgedTheRowsThatWereLeftOutIsOutvoted() {
    tally.add(answer(1, 5, 2));
    tally.add(answer(2, 5, 2));
    tally.add(answer(3, 6, 2));
    assertThat(tally.takeOutvoted(0)).extracting(Verdict::node).containsExactly(3);
  }

  private static Verdict answer(int node, int rows, int... losers) {
    return new Verdict(node, 0, RANGE.from(), RANGE.to(), rows, RoaringBitmap.bitmapOf(losers));
  }
}
