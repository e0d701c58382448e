package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.base.host.Network;
import winnow.base.host.Settings;
import winnow.query.schedule.Priority;
import winnow.query.schedule.WorkKind;
import winnow.sim.SimNode;
import winnow.sim.World;

class WideReadsTest {
  private static final WorkKind REPORT = new WorkKind(Priority.NORMAL, 1);

  private final World world =
      new World(1, Settings.DEFAULTS, (host, _) -> WideReads.serve(host, host.loop("read")));
  private final List<SimNode> nodes = world.addNodes(2);
  private final int keeper = nodes.getFirst().id();
  private final Network coordinator = nodes.getLast().host().network();
  private final List<Long> started = new ArrayList<>();

  @Test
  void slowReadsRunThreeAtATimeInTheOrderOfArrival() {
    enter(REPORT, 0, 10);
    assertThat(started).containsExactly(0L, 1L, 2L);

    world.runFor(5_000);
    leave(3);
    leave(1);
    assertThat(started).containsExactly(0L, 1L, 2L, 4L);
  }

  @Test
  void moreRunAtOnceIfTheyAreQuick() {
    enter(REPORT, 0, 1);
    leave(0);
    enter(REPORT, 1, 100);
    assertThat(started).hasSize(1 + 16);
  }

  @Test
  void anotherKindOrPriorityWaitsForNoneOfThem() {
    enter(REPORT, 0, 10);
    enter(new WorkKind(Priority.NORMAL, 2), 10, 11);
    enter(new WorkKind(Priority.HIGH, 1), 11, 12);
    assertThat(started).containsExactly(0L, 1L, 2L, 10L, 11L);
  }

  @Test
  void readsThatNeverLeaveHoldOthersBackOnlyForAWhile() {
    enter(REPORT, 0, 6);
    world.runFor(21_000);
    assertThat(started).hasSize(6);
  }

  /** The readers, and the time of a report with cold caches, are those seen on 495 machines. */
  @Test
  void hundredsOfColdReportsAllStartWithinAMinute() {
    int readers = 300;
    for (long read : LongStream.range(0, readers).toArray()) {
      Runnable end = () -> coordinator.send(keeper, new WideReads.Leave(REPORT, read));
      coordinator
          .call(keeper, new WideReads.Enter(REPORT, read), 240_000)
          .thenRun(() -> started.add(read))
          .thenRun(() -> world.after(3_000, end));
    }
    for (int look = 0; look < 15 && started.size() < readers; look++) {
      int before = started.size();
      world.runFor(4_000);
      assertThat(started).as("the line moves").hasSizeGreaterThan(before);
    }

    String bug = "reports begun";
    KnownBug.shows(bug, () -> assertThat(started.size()).as(bug).isEqualTo(readers));
  }

  private void enter(WorkKind kind, long from, long to) {
    for (long read : LongStream.range(from, to).toArray()) {
      coordinator
          .call(keeper, new WideReads.Enter(kind, read), 60_000)
          .thenAccept(starts -> started.addAll(starts ? List.of(read) : List.of()));
      world.runFor(50);
    }
  }

  private void leave(long read) {
    coordinator.send(keeper, new WideReads.Leave(REPORT, read));
    world.runFor(100);
  }
}
