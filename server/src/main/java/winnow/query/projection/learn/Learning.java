package winnow.query.projection.learn;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Ledger;
import winnow.query.exec.PlanWeight;
import winnow.query.plan.AggregateCall;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.Projections;
import winnow.query.projection.WantedGroups;
import winnow.query.projection.learn.LearningMessages.Asked;
import winnow.query.projection.learn.LearningMessages.Counted;
import winnow.query.projection.learn.LearningMessages.Tally;

/**
 * A node's part in learning. It tells the leader of some of the aggregates that it is asked for,
 * and learns for the cluster while it leads. Safe from any thread.
 */
public final class Learning {
  private static final long TICK_MILLIS = 200;

  /** The leader gets at most a hundred tallies a second, however large the cluster. */
  private static final long MILLIS_PER_MEMBER = 10;

  /** An aggregate that a projection answers is seldom reported: a better one may be wanted. */
  private static final long SERVED_MILLIS = 2000;

  private static final int MOST_OF_ONE_STATEMENT = 4;
  private static final int MOST_AGGREGATE_BYTES = 64 << 10;
  private static final int MOST_TALLY_BYTES = 2 * MOST_AGGREGATE_BYTES;
  private static final int ENTRY_BYTES = 1024;

  private final Host host;
  private final Ledger ledger;
  private final Projections projections;
  private final Loop loop;
  private final DiskWatch disk;
  private final LearningBudget budget;

  private final Map<Asked, Integer> asked = new HashMap<>();
  private final Map<Long, Integer> ofStatement = new HashMap<>();
  private final Map<Long, Long> uses = new HashMap<>();
  private long askedBytes;
  private boolean reportsServed = true;

  private long talliedMillis;
  private long servedMillis;
  private @Nullable Learner learner;

  public Learning(Host host, Ledger ledger, Projections projections) {
    this.host = host;
    this.ledger = ledger;
    this.projections = projections;
    loop = host.loop("learning");
    disk = new DiskWatch(host, projections);
    budget = new LearningBudget(host, disk);
    talliedMillis = host.nowMillis();
    servedMillis = talliedMillis;
  }

  public void start(Sampler sampler) {
    Network network = host.network();
    network.listen(
        Tally.class,
        loop,
        (_, tally) -> {
          if (learner != null) {
            learner.add(tally);
          }
        });
    network.serve(
        LearningMessages.CountUses.class,
        loop,
        (_, _) ->
            CompletableFuture.completedFuture(
                new LearningMessages.Uses(learner == null ? Map.of() : learner.uses())));
    loop.every(
        TICK_MILLIS,
        () -> {
          if (ClusterLevel.current() < WantedGroups.LEVEL) {
            return;
          } else if (!ledger.leads()) {
            learner = null;
          } else if (learner == null) {
            learner = new Learner(host, ledger, projections, budget, sampler, loop);
          } else {
            learner.tick();
          }
          tally();
          disk.tick();
        });
  }

  /** As {@link Projections#byTable}, of those that this node's disk has room for. */
  public Map<Long, List<Projections.Entry>> keptHere() {
    return disk.kept();
  }

  /** Whether it lacks this statement's aggregates. The arguments are those of {@link #note}. */
  public synchronized boolean wants(long statement, boolean isServed) {
    return !budget.isZero()
        && (!isServed || reportsServed)
        && ofStatement.getOrDefault(statement, 0) < (isServed ? 1 : MOST_OF_ONE_STATEMENT);
  }

  /**
   * Counts an aggregate that could be kept, as soon as it is asked for.
   *
   * @param statement a number for its statement, whatever the constants
   * @param isServed whether a projection answers it
   * @return whether it was counted
   */
  public synchronized boolean note(Asked one, long statement, boolean isServed) {
    long bytes = ENTRY_BYTES + weightOf(one.aggregate());
    if (!wants(statement, isServed)
        || bytes > MOST_AGGREGATE_BYTES
        || askedBytes + bytes > MOST_TALLY_BYTES) {
      return false;
    }
    ofStatement.merge(statement, 1, Integer::sum);
    count(one, 1);
    return true;
  }

  /**
   * Takes back one that was counted, since its statement was cancelled. It would otherwise get the
   * work done that its timeout has stopped.
   */
  public synchronized void retract(Asked one) {
    if (askedBytes <= 2 * MOST_TALLY_BYTES) {
      count(one, -1);
    }
  }

  private void count(Asked one, int times) {
    askedBytes += asked.containsKey(one) ? 0 : ENTRY_BYTES + weightOf(one.aggregate());
    asked.merge(one, times, Integer::sum);
  }

  /** Counts an aggregate that a projection answered. */
  public synchronized void noteUse(long projection) {
    uses.merge(projection, 1L, Long::sum);
  }

  /** About the heap that it takes. */
  static long weightOf(KeptAggregate aggregate) {
    long bytes = PlanWeight.of(aggregate.terms()) + PlanWeight.of(aggregate.keys());
    for (AggregateCall call : aggregate.calls()) {
      bytes += PlanWeight.of(call.arguments()) + PlanWeight.of(List.of(call.filter()));
    }
    return bytes;
  }

  private void tally() {
    long now = host.nowMillis();
    int leader = ledger.leader();
    if (leader == Network.NOBODY
        || now - talliedMillis < MILLIS_PER_MEMBER * ledger.state().cluster().counted().size()) {
      return;
    }
    talliedMillis = now;
    Tally tally = take(now);
    if (!tally.asked().isEmpty() || !tally.uses().isEmpty()) {
      host.network().send(leader, tally);
    }
  }

  private synchronized Tally take(long now) {
    Tally tally =
        new Tally(
            asked.entrySet().stream()
                .map(each -> new Counted(each.getKey(), each.getValue()))
                .toList(),
            Map.copyOf(uses));
    servedMillis = reportsServed && !uses.isEmpty() ? now : servedMillis;
    reportsServed = now - servedMillis >= SERVED_MILLIS;
    asked.clear();
    ofStatement.clear();
    uses.clear();
    askedBytes = 0;
    return tally;
  }
}
