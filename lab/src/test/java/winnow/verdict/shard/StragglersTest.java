package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongToIntFunction;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;

class StragglersTest {
  private static final long PERIOD_MILLIS = 3_000;
  private static final long LOOK_MILLIS = 250;

  private final Cluster cluster = fiveNodes();
  private final Placer.Stragglers stragglers = new Placer.Stragglers(PERIOD_MILLIS);

  /** Each change of the shunned nodes moves key ranges. Returns when they came. */
  private List<Long> changes(long millis, LongToIntFunction behindAt) {
    List<Long> changes = new ArrayList<>();
    Set<Integer> shunned = Set.of();
    for (long now = 0; now < millis; now += LOOK_MILLIS) {
      int behind = behindAt.applyAsInt(now);
      if (!shunned.contains(behind)) {
        stragglers.note(behind, now);
      }
      if (!shunned.equals(stragglers.shunned(cluster, now))) {
        shunned = stragglers.shunned(cluster, now);
        changes.add(now);
      }
    }
    return changes;
  }

  @Test
  void nodesThatFallBehindInTurnSoonStopTheMoving() {
    assertThat(changes(3_600_000, now -> 1 + (int) (now / (2 * PERIOD_MILLIS) % 5)))
        .isNotEmpty()
        .allMatch(millis -> millis <= 4 * PERIOD_MILLIS);
  }

  @Test
  void aNodeThatNeverKeepsUpIsTriedAgainEverMoreRarely() {
    assertThat(changes(600_000, _ -> 3)).hasSizeBetween(3, 9);
    assertThat(stragglers.shunned(cluster, 600_000)).containsExactly(3);
  }

  private static Cluster fiveNodes() {
    Cluster cluster = LedgerState.EMPTY.cluster();
    for (int id = 1; id <= 5; id++) {
      Member.Place place = new Member.Place("sql", "link" + id, "http", "");
      cluster = cluster.with(new Member(id, id, place, Member.Phase.ACTIVE, true, true, true));
    }
    return cluster;
  }
}
