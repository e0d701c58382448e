package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.cluster.overlay.Seating;

/** What a statement waits for on the overlay, in simulated time. */
class RoundPathTest {
  private static final int STATEMENTS = 9;

  private final ScaleRun run = new ScaleRun(1, 40, Map.of());

  /** A corner that missed the moment would hold them for 100 ms. */
  @Test
  void cornersThatHearOfARoundAfterItsKeysPassThoseOnAtOnce() {
    write();
    run.world
        .consensus()
        .observe(
            (_, state) -> {
              if (!state.order().uncovered().isEmpty()) {
                long extent = state.order().uncovered().getLast().slices().getFirst().extent();
                delayEntriesExceptTo(state.extents().unfrozen().get(extent).holders());
              }
            });

    long[] millis = new long[STATEMENTS];
    for (int i = 0; i < STATEMENTS; i++) {
      millis[i] = write();
    }

    Arrays.sort(millis);
    assertThat(millis[STATEMENTS / 2]).isBetween(20L, 90L);
  }

  /** Each key range has a copy in each row, so one row's verdicts cover nothing. */
  @Test
  void reportsGoRoundFourPausedRelaysOfFive() {
    run.world.consensus().setSilenceMillis(7_500);
    run.warmUp();
    Seating seating = Seating.of(run.state().cluster());
    for (int row = 1; row <= 4; row++) {
      run.world.member(seating.relayOf(seating.at(row, 0))).pause(15_000);
    }

    run.world.runFor(7_000);

    assertThat(run.standstillMillis).isLessThan(2_500);
    assertThat(run.toAcknowledge.getValueAtPercentile(50)).isBetween(1L, 500L);
  }

  private void delayEntriesExceptTo(List<Integer> holders) {
    for (SimNode node : run.world.nodes()) {
      if (!holders.contains(node.id()) && node != run.world.consensus().leader()) {
        node.host().setStalled("ledger", true);
        run.world.after(20, () -> node.host().setStalled("ledger", false));
      }
    }
  }

  private long write() {
    run.world.runFor(200);
    long startMillis = run.world.nowMillis();
    Batch keys = Batch.of(LongColumn.of(run.world.random().longs(10).toArray()));
    run.world.await(run.servicesOf(run.world.member(20)).ingest().write(0, run.table(), keys));
    return run.world.nowMillis() - startMillis;
  }
}
