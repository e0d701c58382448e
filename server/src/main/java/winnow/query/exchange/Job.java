package winnow.query.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import winnow.base.host.Network;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.store.BlockReader;
import winnow.query.exec.store.RowPage;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;

/** One attempt at a fragment, on its coordinator: it runs the stages in turn, each on all nodes. */
final class Job implements AutoCloseable {
  /** A node that takes this long to say how it is doing is given up, with the whole attempt. */
  private static final long SILENCE_MILLIS = 3000;

  private static final long KEEP_EVERY_MILLIS = 2000;

  /** The outputs that come with the last stage's answers take at most this part of the pool. */
  private static final int POOL_PER_SMALL_OUTPUT = 8;

  private static final int MAX_SMALL_BYTES = 1 << 20;

  private record Placed(Span span, int node) {}

  private final Exchanges.Shared shared;
  private final Partners partners;
  private final Network network;
  private final long id;
  private final Fragment fragment;
  private final int bucketCount;
  private final long sinceMillis;
  private final List<Integer> reducers;
  private final Map<Integer, List<Integer>> sources = new HashMap<>();
  private final Set<Integer> involved = new TreeSet<>();
  private final List<Long> stageRows = new ArrayList<>();

  /** Those of the latest stage that read buckets, by their first bucket. */
  private final Map<Integer, Placed> spans = new HashMap<>();

  private Map<Integer, Step.Status> last = Map.of();
  private int lastStage;
  private long keptMillis;

  Job(Exchanges.Shared shared, Partners partners, long id, Fragment fragment, int bucketCount) {
    this.shared = shared;
    this.partners = partners;
    this.network = shared.host().network();
    this.id = id;
    this.fragment = fragment;
    this.bucketCount = bucketCount;
    this.sinceMillis = shared.host().wallMillis();
    this.reducers = partners.reducers(id);
    this.keptMillis = shared.host().nowMillis();
  }

  /** Runs all stages, for the buckets from one on. */
  void run(
      List<Stage> stages, Function<Plan.Scan, ReadPlan> scans, int firstBucket, long ledgerIndex) {
    for (Stage stage : stages) {
      lastStage = stageRows.size();
      Fragment own = fragment.part(stage.plan());
      Map<Integer, Step.Work> shares = new TreeMap<>();
      if (stage.scan() == null) {
        shares.putAll(divide(stage, stages, stage.spread() == null ? firstBucket : 0));
      } else {
        partners
            .shares(scans.apply(stage.scan()))
            .forEach((node, rows) -> shares.put(node, new Step.OnRows(rows)));
      }
      int smallBytes =
          Math.clamp(
              shared.poolBytes() / POOL_PER_SMALL_OUTPUT / Math.max(1, shares.size()),
              1,
              MAX_SMALL_BYTES);
      last =
          complete(
              Maps.transformValues(
                  shares,
                  work ->
                      new Step.Start(
                          id,
                          lastStage,
                          ledgerIndex,
                          own,
                          work,
                          stage.spread(),
                          bucketCount,
                          smallBytes,
                          sinceMillis)));
      sources.put(
          lastStage, List.copyOf(Maps.filterValues(last, status -> status.rows() > 0).keySet()));
      stageRows.add(last.values().stream().mapToLong(Step.Status::rows).sum());
    }
  }

  /** Buckets were counted by an estimate. Now the rows are known, and thin buckets are joined. */
  private Map<Integer, Step.OnBuckets> divide(Stage stage, List<Stage> stages, int firstBucket) {
    Set<Integer> inputs = stage.inputs();
    long rows =
        inputs.stream()
            .mapToLong(
                input -> stageRows.get(input) * Exchanges.weightOfRow(stages.get(input).plan()))
            .max()
            .orElse(0);
    List<Span> all =
        new Span(firstBucket, bucketCount)
            .split(shared.bucketsFor(rows, reducers.size(), stage.joinsByIntegers()));
    int nodes =
        Math.min(
            reducers.size(),
            Math.max(Math.min(all.size(), Exchanges.FEW_NODES), all.size() / shared.threads()));
    Map<Integer, List<Integer>> read = Map.copyOf(Maps.filterKeys(sources, inputs::contains));
    Map<Integer, Step.OnBuckets> shares = new TreeMap<>();
    spans.clear();
    for (Span span : all) {
      int node = reducers.get(spans.size() % nodes);
      spans.put(span.from(), new Placed(span, node));
      shares
          .computeIfAbsent(node, _ -> new Step.OnBuckets(new ArrayList<>(), read))
          .spans()
          .add(span);
    }
    return shares;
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
        } else if (partners.hasBecomeUnfit(node)) {
          throw new WinnowException(
              SqlState.UNAVAILABLE, "node " + node + " cannot use its disk", "Try again.");
        } else {
          asked.put(
              node,
              network.call(
                  node,
                  status.crowded()
                      ? requireNonNull(starts.get(node))
                      : new Step.Poll(id, lastStage),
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

  /** Whether nodes may have given it up, or be about to, since nobody has asked for its rows. */
  boolean hasLapsed() {
    return shared.host().nowMillis() - keptMillis >= Worker.LEASE_MILLIS - 2 * KEEP_EVERY_MILLIS;
  }

  /** The buckets that the last stage took together with this one, which is the first of them. */
  Span spanFrom(int bucket) {
    return requireNonNull(spans.get(bucket)).span;
  }

  /** Part of the last stage's output. */
  Batches rowsOf(Span span) {
    keep();
    int node = requireNonNull(spans.get(span.from())).node;
    Map<Integer, List<RowPage>> small = requireNonNull(last.get(node)).small();
    List<Type> types = fragment.plan().types();
    return small == null
        ? new BlockReader(
            types,
            new Bucket(
                network,
                id,
                lastStage,
                span,
                List.of(node),
                shared.poolBytes(),
                Collections.emptyIterator()))
        : new BlockReader(types, requireNonNull(small.get(span.from())).iterator());
  }

  Set<Integer> involved() {
    return involved;
  }

  long shuffledRows() {
    return stageRows.stream().limit(lastStage).mapToLong(Long::longValue).sum();
  }

  @Override
  public void close() {
    involved.forEach(node -> network.send(node, new Step.Drop(id)));
  }
}
