package winnow.query.exchange;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import winnow.base.host.Network;
import winnow.base.row.BatchCodec;
import winnow.base.row.Batches;
import winnow.base.row.WinnowException;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;

/** One attempt at a fragment, on its coordinator: it runs the stages in turn, each on all nodes. */
final class Job implements AutoCloseable {
  /** A node that takes this long to say how it is doing is given up, with the whole attempt. */
  private static final long SILENCE_MILLIS = 3000;

  private static final long KEEP_EVERY_MILLIS = 2000;

  private final Exchanges.Shared shared;
  private final Partners partners;
  private final Network network;
  private final long id;
  private final Fragment fragment;
  private final int bucketCount;
  private final List<Integer> reducers;
  private final Map<Integer, List<Integer>> sources = new HashMap<>();
  private final Set<Integer> involved = new TreeSet<>();
  private Map<Integer, Step.Status> last = Map.of();
  private int lastStage;
  private long keptMillis;
  private long shuffledRows;

  Job(Exchanges.Shared shared, Partners partners, long id, Fragment fragment, int bucketCount) {
    this.shared = shared;
    this.partners = partners;
    this.network = shared.host().network();
    this.id = id;
    this.fragment = fragment;
    this.bucketCount = bucketCount;
    this.reducers = partners.reducers(id);
    this.keptMillis = shared.host().nowMillis();
  }

  /** Runs all stages, for the buckets from one on. */
  void run(List<Stage> stages, Function<Plan.Scan, ReadPlan> scans, int firstBucket) {
    for (int number = 0; number < stages.size(); number++) {
      Stage stage = stages.get(number);
      Fragment own = new Fragment(stage.plan(), fragment.bindings(), fragment.inputs());
      Map<Integer, Step.Start> starts = new TreeMap<>();
      lastStage = number;
      if (stage.scan() == null) {
        IntStream.range(stage.spread() == null ? firstBucket : 0, bucketCount)
            .boxed()
            .collect(Collectors.groupingBy(this::reducerOf))
            .forEach(
                (node, buckets) ->
                    starts.put(
                        node,
                        new Step.Start(
                            id,
                            lastStage,
                            own,
                            null,
                            buckets,
                            Map.copyOf(sources),
                            stage.spread(),
                            bucketCount)));
      } else {
        partners
            .shares(scans.apply(stage.scan()))
            .forEach(
                (node, rows) ->
                    starts.put(
                        node,
                        new Step.Start(
                            id,
                            lastStage,
                            own,
                            rows,
                            List.of(),
                            Map.of(),
                            stage.spread(),
                            bucketCount)));
      }
      last = complete(starts);
      sources.put(
          number,
          last.entrySet().stream()
              .filter(status -> status.getValue().rows() > 0)
              .map(Map.Entry::getKey)
              .toList());
      shuffledRows +=
          stage.spread() == null ? 0 : last.values().stream().mapToLong(Step.Status::rows).sum();
    }
  }

  private int reducerOf(int bucket) {
    return reducers.get(bucket % reducers.size());
  }

  private Map<Integer, Step.Status> complete(Map<Integer, Step.Start> starts) {
    involved.addAll(starts.keySet());
    Map<Integer, Step.Status> done = new TreeMap<>();
    Map<Integer, CompletableFuture<Step.Status>> asked = new TreeMap<>();
    starts.forEach(
        (node, start) ->
            asked.put(
                node, network.call(node, start, shared.host().patience().millis(SILENCE_MILLIS))));
    while (!asked.isEmpty()) {
      keep();
      for (int node : List.copyOf(asked.keySet())) {
        Step.Status status = WinnowException.await(requireNonNull(asked.remove(node)));
        if (status.done()) {
          done.put(node, status);
        } else {
          asked.put(
              node,
              network.call(
                  node,
                  new Step.Poll(id, lastStage),
                  shared.host().patience().millis(SILENCE_MILLIS)));
        }
      }
    }
    return done;
  }

  private void keep() {
    if (shared.host().nowMillis() - keptMillis >= KEEP_EVERY_MILLIS) {
      keptMillis = shared.host().nowMillis();
      involved.forEach(node -> network.send(node, new Step.Keep(id)));
    }
  }

  /** One bucket of the last stage's output. */
  Batches bucket(int bucket) {
    keep();
    int node = reducerOf(bucket);
    Map<Integer, List<byte[]>> small = requireNonNull(last.get(node)).small();
    return small == null
        ? new Bucket(network, id, lastStage, bucket, List.of(node))
        : Batches.of(requireNonNull(small.get(bucket)).stream().map(BatchCodec::decode).toList());
  }

  Set<Integer> involved() {
    return involved;
  }

  long shuffledRows() {
    return shuffledRows;
  }

  @Override
  public void close() {
    involved.forEach(node -> network.send(node, new Step.Drop(id)));
  }
}
