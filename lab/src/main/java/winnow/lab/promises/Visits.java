package winnow.lab.promises;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.promises.Findings.Promise;

/** Clients that each repeat one step, for a few seconds on one node after another. */
record Visits(History history, Endpoints endpoints, Promise promise) {
  private static final long VISIT_NANOS = 3_000_000_000L;

  interface Step {
    void take(Link link, SplittableRandom random) throws SQLException;
  }

  void start(Clients clients, SplittableRandom random, List<Step> steps) {
    steps.forEach(
        step -> clients.add(promise.name(), random.split(), 200, (_, own) -> visit(step, own)));
  }

  static long[] numbers(String row) {
    return Splitter.on('|').splitToStream(row).mapToLong(Long::parseLong).toArray();
  }

  private void visit(Step step, SplittableRandom random) {
    List<Integer> nodes = new ArrayList<>(IntStream.range(0, endpoints.size()).boxed().toList());
    Collections.shuffle(nodes, random);
    try (Link link = Link.toNext(history, promise, endpoints, nodes)) {
      for (long start = System.nanoTime(); System.nanoTime() - start < VISIT_NANOS; ) {
        step.take(link, random);
        Pause.millis(random.nextInt(150));
      }
    } catch (SQLException recordedOrNeverSent) {
      // The next visit goes to another node.
    }
  }
}
