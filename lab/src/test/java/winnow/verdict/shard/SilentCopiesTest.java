package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;

/** The nodes of all copies of a range but one are up and respond, but their verdicts get lost. */
class SilentCopiesTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void aMinorityOfNodesDoesNotHoldTheWatermark(int nodes) {
    goesOn(new Court(1, nodes));
  }

  @Test
  void norBeforeTheUpgradeIsFinalized() {
    Court court = new Court(1, 2);
    ClusterLevel.begin(ClusterLevel.LOWEST, _ -> {});
    try {
      goesOn(court);
    } finally {
      ClusterLevel.reached(ClusterLevel.highest());
    }
  }

  @Test
  void norIfTheSilentNodeIsBeingDrained() {
    Court court = new Court(1, 2);
    court.world.after(
        500, () -> court.commit(new MemberCommand.SetPhase(2, Member.Phase.DRAINING)));
    goesOn(court);
  }

  private static void goesOn(Court court) {
    long table = court.createTable("t");
    var copies = court.state().keyMap().ranges().getFirst().copies();
    var silent = copies.subList(1, copies.size());
    assertThat(silent).isNotEmpty();
    court.courier =
        (reports, verdict) -> {
          if (!silent.contains(verdict.node())) {
            reports.submit(verdict);
          }
        };
    court.stream(table, 8000, 100);
    court.world.runFor(500);

    assertThat(court.state().order().uncovered()).isEmpty();
    assertThat(court.longestStallMillis()).isLessThan(5000);
    court.verify();
  }
}
