package winnow.verdict.shard;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Loop;
import winnow.cluster.ledger.KeyMap.Learner;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.ShardCommand.Remap;
import winnow.verdict.index.HashRange;
import winnow.verdict.shard.Messages.Progress;

/** On the leader, gathers what {@link RangePlacement} needs to know, and proposes its changes. */
final class Placer {
  private static final Logger LOG = LoggerFactory.getLogger(Placer.class);
  private static final long PERIOD_MILLIS = 250;
  private static final long READY_MILLIS = 1500;

  /**
   * A node that cannot keep up gets no shard for one replacement period more each time, up to this.
   */
  private static final int MAX_SHUNNED_PERIODS = 20;

  private final ShardContext context;
  private final Loop loop;
  private final Map<Learner, Long> readyUntilMillis = new HashMap<>();
  private final Map<HashRange, Long> largeUntilMillis = new HashMap<>();
  private final Map<Integer, Long> shunnedUntilMillis = new HashMap<>();
  private final Map<Integer, Integer> strikes = new HashMap<>();
  private final Map<Integer, Long> downSinceMillis = new HashMap<>();

  /** What the last plan that changed nothing was made from, since planning a large map is slow. */
  private List<Object> settledInputs = List.of();

  private boolean proposing;

  Placer(ShardContext context, Loop loop) {
    this.context = context;
    this.loop = loop;
  }

  void start() {
    context.network().listen(Progress.class, loop, this::note);
    loop.every(PERIOD_MILLIS, this::plan);
  }

  private void note(int node, Progress progress) {
    for (HashRange range : progress.learned()) {
      readyUntilMillis.put(
          new Learner(node, range.from(), range.to()), context.now() + READY_MILLIS);
    }
    progress.large().forEach(range -> largeUntilMillis.put(range, context.now() + READY_MILLIS));
    if (progress.struggling()) {
      int periods = strikes.merge(node, shunnedUntilMillis.containsKey(node) ? 0 : 1, Integer::sum);
      long millis =
          Math.clamp(periods, 1, MAX_SHUNNED_PERIODS) * context.tuning().replaceAfterMillis();
      shunnedUntilMillis.put(node, context.now() + millis);
    }
  }

  private void plan() {
    LedgerState state = context.ledger().state();
    Set<Integer> unfit = unfit(state);
    readyUntilMillis.values().removeIf(until -> until < context.now());
    largeUntilMillis.values().removeIf(until -> until < context.now());
    if (proposing || !context.ledger().leads() || state.keyMap().ranges().isEmpty()) {
      return;
    }
    Set<Learner> ready = new HashSet<>(readyUntilMillis.keySet());
    Set<HashRange> large = new HashSet<>(largeUntilMillis.keySet());
    List<Round> uncovered = state.order().uncovered();
    List<Object> inputs =
        List.of(
            state.cluster(),
            state.keyMap().version(),
            (uncovered.isEmpty() ? state.keyMap() : uncovered.getFirst().keyMap()).version(),
            RangePlacement.hasNoRows(state),
            state.watermark() >> 26,
            ready,
            unfit,
            large);
    Remap remap =
        inputs.equals(settledInputs) ? null : RangePlacement.next(state, ready, unfit, large);
    if (remap == null) {
      settledInputs = inputs;
      return;
    }
    LOG.info("key map: {} ranges, {} learners", remap.ranges().size(), remap.learners().size());
    proposing = true;
    context.ledger().propose(remap).whenCompleteAsync((_, _) -> proposing = false, loop);
  }

  /** Every node keeps this up, so that a new leader does not start the clock again. */
  private Set<Integer> unfit(LedgerState state) {
    long now = context.now();
    shunnedUntilMillis.values().removeIf(until -> until < now);
    Set<Integer> unfit = new HashSet<>(shunnedUntilMillis.keySet());
    for (Member member : state.cluster().members().values()) {
      if (member.up()) {
        downSinceMillis.remove(member.id());
      } else if (now - downSinceMillis.computeIfAbsent(member.id(), _ -> now)
          >= context.tuning().replaceAfterMillis()) {
        unfit.add(member.id());
      }
    }
    return unfit;
  }
}
