package winnow.lab.faults;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** Pauses nodes again and again, each by its own clock, until it is closed. */
final class Stutter implements AutoCloseable {
  private final List<CompletableFuture<Void>> jobs;
  private volatile boolean closed;

  Stutter(ProcessCluster cluster, List<Integer> nodes, long pauseMillis, long runMillis) {
    this(nodes, cluster::pause, pauseMillis, cluster::resume, runMillis);
  }

  Stutter(
      List<Integer> nodes,
      IntConsumer pause,
      long pauseMillis,
      IntConsumer resume,
      long runMillis) {
    jobs =
        nodes.stream()
            .map(
                node ->
                    CompletableFuture.runAsync(
                        () -> {
                          while (!closed) {
                            pause.accept(node);
                            Pause.millis(pauseMillis);
                            resume.accept(node);
                            Pause.millis(runMillis);
                          }
                        },
                        Thread.ofPlatform().daemon().name("stutter " + node)::start))
            .toList();
  }

  /** Returns once all the nodes run. */
  @Override
  public void close() {
    closed = true;
    jobs.forEach(CompletableFuture::join);
  }
}
