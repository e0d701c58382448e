package winnow.query.exchange;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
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

  private final World world =
      new World(
          1,
          Settings.DEFAULTS,
          (host, ledger) ->
              new Worker(host, ledger, null, new Workspace(host), () -> 1, noThreads).serve());
  private final List<SimNode> nodes = world.addNodes(2);
  private final Network coordinator = nodes.getFirst().host().network();
  private final int worker = nodes.getLast().id();
  private final Fragment fragment =
      Fragment.of(new Plan.Input(0, List.of(Type.INT8)), Bindings.NONE);
  private final Step.Work work = new Step.OnBuckets(List.of(), Map.of());

  @Test
  void threeHundredShufflesAreNotRefused() {
    List<CompletableFuture<Step.Status>> starts =
        LongStream.range(0, 300)
            .mapToObj(
                job ->
                    coordinator.call(
                        worker, new Step.Start(job, 0, 0, fragment, work, null, 1, 1), 10_000))
            .toList();
    world.await(starts.getFirst());

    KnownBug.shows("too many large queries are running", () -> starts.forEach(world::await));
  }

  @Test
  void aStageThatItsJobsEndHasOvertakenIsRefusedAndLeavesNothing() {
    coordinator.send(worker, new Step.Drop(JOB));
    world.runFor(1_000);

    Step.Start late = new Step.Start(JOB, 0, 0, fragment, work, null, 1, 1);
    for (var request : List.of(late, new Step.Poll(JOB, 0))) {
      assertThatThrownBy(() -> world.await(coordinator.call(worker, request, 1_000)))
          .hasMessageContaining("no longer has its part of the query");
    }
  }
}
