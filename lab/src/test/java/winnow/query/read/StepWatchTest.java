package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.base.host.Settings;
import winnow.base.row.WinnowException;
import winnow.query.schedule.ReaderCores;
import winnow.sim.SimNode;
import winnow.sim.World;

class StepWatchTest {
  private final SimNode node = new World(1, Settings.DEFAULTS, (_, _) -> {}).addNodes(1).getFirst();
  private final Scheduler scans =
      new Scheduler(node.host(), "scan", new ReaderCores(node.host(), node.ledger()), () -> 1);
  private long nowMillis;
  private final SlowReads line = new SlowReads(() -> nowMillis, 4);

  @Test
  void aThousandSlowScansTakeTheirTurnsInOrder() {
    for (int scan = 0; scan < scans.mostAside(); scan++) {
      assertThat(slowStep(false).isAside()).isTrue();
    }
    assertThatThrownBy(() -> slowStep(false))
        .isInstanceOfSatisfying(
            WinnowException.class, failure -> assertThat(SlowReads.isNoPlace(failure)).isTrue());
    List<Long> all = LongStream.range(0, 1000).boxed().toList();
    all.forEach(line::add);
    List<Long> waiting = new ArrayList<>(all);
    List<Long> served = new ArrayList<>();
    Queue<StepWatch> running = new ArrayDeque<>();

    for (; !waiting.isEmpty(); nowMillis += SlowReads.PAUSE_MILLIS) {
      for (long read : nowMillis == 0 ? all : List.copyOf(waiting.reversed())) {
        if (enters(read)) {
          running.add(slowStep(true));
          served.add(read);
          waiting.remove(read);
        }
      }
      assertThat(running).hasSizeLessThanOrEqualTo(4);
      running.remove().endStep();
      line.leave();
    }

    assertThat(served).isEqualTo(all);
  }

  @Test
  void aReadThatAsksNoMoreKeepsNobodyWaiting() {
    LongStream.range(0, 6).forEach(line::add);
    assertThat(LongStream.range(0, 6).filter(this::enters)).containsExactly(0L, 1L, 2L, 3L);
    line.leave();
    assertThat(enters(5)).isFalse();

    nowMillis += 2000;

    assertThat(enters(5)).isTrue();
    assertThat(line.enter(99)).as("a read that was never slow takes no place").isFalse();
  }

  private boolean enters(long read) {
    try {
      return line.enter(read);
    } catch (WinnowException waits) {
      assertThat(SlowReads.isNoPlace(waits)).isTrue();
      return false;
    }
  }

  private StepWatch slowStep(boolean hasPlace) {
    StepWatch watch = new StepWatch(scans, ScanCoordinator.CALL_TIMEOUT_MILLIS, hasPlace);
    assertThat(watch.takesTurns(1000)).isTrue();
    return watch;
  }
}
