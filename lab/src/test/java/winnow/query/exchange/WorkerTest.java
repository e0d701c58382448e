package winnow.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.base.host.Network;
import winnow.base.host.Settings;
import winnow.base.row.Type;
import winnow.query.exec.Workspace;
import winnow.query.plan.Bindings;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.sim.SimNode;
import winnow.sim.World;

class WorkerTest {
  private static final long JOB = 7;

  /** Shares stay queued, since no other thread may touch the simulated world. */
  private final ExecutorService noThreads = Executors.newSingleThreadExecutor(_ -> null);

  private final List<Worker> workers = new ArrayList<>();
  private final World world =
      new World(
          1,
          Settings.DEFAULTS,
          (host, ledger) -> {
            workers.add(new Worker(host, ledger, null, new Workspace(host), () -> 1, noThreads));
            workers.getLast().serve();
          });
  private final List<SimNode> nodes = world.addNodes(3);
  private final Network coordinator = nodes.getFirst().host().network();
  private final int worker = nodes.getLast().id();
  private final Fragment fragment =
      Fragment.of(new Plan.Input(0, List.of(Type.INT8)), Bindings.NONE);
  private final Step.Work work = new Step.OnBuckets(List.of(), Map.of());

  @Test
  void threeHundredShufflesAreNotRefused() {
    List<CompletableFuture<Step.Status>> starts =
        LongStream.range(0, 300).mapToObj(job -> start(job, job)).toList();

    assertThat(starts.stream().map(world::await).map(Step.Status::crowded))
        .containsExactlyElementsOf(LongStream.range(0, 300).mapToObj(job -> job >= 256).toList());
    coordinator.send(worker, new Step.Drop(0));
    world.runFor(100);
    assertThat(world.await(start(256, 256)).crowded()).isFalse();
    assertThat(world.await(start(257, 257)).crowded()).isTrue();
  }

  @Test
  void noShuffleWaitsForYoungerOnesWhichMayBeWaitingForItElsewhere() {
    LongStream.range(0, 256).mapToObj(job -> start(job, 10)).toList().forEach(world::await);

    assertThat(world.await(start(1000, 10)).crowded()).isTrue();
    assertThat(world.await(start(1001, 9)).crowded()).isFalse();
  }

  private CompletableFuture<Step.Status> start(long job, long sinceMillis) {
    return coordinator.call(
        worker, new Step.Start(job, 0, 0, fragment, work, null, 1, 1, sinceMillis), 10_000);
  }

  @Test
  void aJobOutlastsTheSilenceOfItsCoordinatorButNotItsEnd() {
    world.await(start(JOB, 0));
    world.runFor(8_000);
    assertThat(workers).anyMatch(Worker::hasJobs);

    nodes.getFirst().kill();
    world.runFor(3_000);
    assertThat(workers).noneMatch(Worker::hasJobs);
  }

  @Test
  void aNodeThatIsDownIsNotWaitedForAgainAfterAJobHasFailed() {
    nodes.getLast().pause(4_000);
    world.runFor(3_000);
    Partners partners = new Partners(nodes.getFirst().ledger(), coordinator);

    // The world stands still meanwhile, so any call would never return.
    assertTimeoutPreemptively(
        Duration.ofSeconds(30),
        () -> assertThat(partners.learnFromFailure(Set.of(worker), 0)).isTrue());
    world.runFor(3_000);
    assertThat(partners.reducers(JOB)).hasSize(2).doesNotContain(worker);
  }

  @Test
  void aStageThatItsJobsEndHasOvertakenIsRefusedAndLeavesNothing() {
    coordinator.send(worker, new Step.Drop(JOB));
    world.runFor(1_000);

    Step.Start late = new Step.Start(JOB, 0, 0, fragment, work, null, 1, 1, 0);
    for (var request : List.of(late, new Step.Poll(JOB, 0))) {
      assertThatThrownBy(() -> world.await(coordinator.call(worker, request, 1_000)))
          .hasMessageContaining("no longer has its part of the query");
    }
  }
}
