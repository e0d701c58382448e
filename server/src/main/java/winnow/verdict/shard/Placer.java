package winnow.verdict.shard;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.KeyMap.Learner;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Member.Lack;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.Seats;
import winnow.cluster.ledger.ShardCommand.Remap;
import winnow.rows.store.Absences;
import winnow.rows.store.SeatPlan;
import winnow.verdict.index.HashRange;
import winnow.verdict.shard.Messages.Progress;

/**
 * On the leader, gathers what {@link SeatPlan} and {@link RangePlacement} need to know, and
 * proposes their changes.
 */
final class Placer {
  private static final int LARGE_NODE_CORES = 12;
  private static final long LARGE_NODE_HEAP_BYTES = 2L << 30;

  /**
   * The nodes that get no key range because they could not keep up. Moving a range is work, which
   * may make the next node fall behind, so it is done only for a few nodes within a long while, and
   * ever more rarely for the same one.
   */
  static final class Stragglers {
    private record Strike(long shunMillis, long untilMillis) {}

    /** How long after its shunning a node counts as a straggler, however short the period is. */
    private static final long MEMORY_MILLIS = 600_000;

    private static final int GROWTH = 4;

    /** A shunning lasts at least this long after the node was last seen to lag. */
    private static final long AFTER_LAG_MILLIS = 1000;

    private final long periodMillis;
    private final Map<Integer, Strike> strikes = new HashMap<>();

    Stragglers(long periodMillis) {
      this.periodMillis = periodMillis;
    }

    void note(int node, long nowMillis) {
      Strike last = strikes.get(node);
      long millis =
          last == null
              ? periodMillis
              : nowMillis <= last.untilMillis
                  ? last.shunMillis
                  : Math.min(GROWTH * last.shunMillis, Math.max(periodMillis, MEMORY_MILLIS));
      strikes.put(node, new Strike(millis, nowMillis + millis));
    }

    /** None if many have fallen behind, together or in turn: then the cluster is overloaded. */
    Set<Integer> shunned(Cluster cluster, long nowMillis) {
      strikes.values().removeIf(strike -> strike.untilMillis + MEMORY_MILLIS < nowMillis);
      strikes.replaceAll(
          (node, strike) ->
              strike.untilMillis >= nowMillis && cluster.lags(node) && !cluster.isRestarting(node)
                  ? new Strike(
                      strike.shunMillis, Math.max(strike.untilMillis, nowMillis + AFTER_LAG_MILLIS))
                  : strike);
      return strikes.isEmpty() || Absences.isWidespread(cluster, strikes.size())
          ? Set.of()
          : Set.copyOf(
              Maps.filterValues(strikes, strike -> strike.untilMillis >= nowMillis).keySet());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Placer.class);
  private static final long PERIOD_MILLIS = 250;
  private static final long READY_MILLIS = 1500;

  /** A member keeps its seat for this many replacement periods of being down. */
  private static final int SEAT_PERIODS = 20;

  /**
   * A node that was stopped in order will be back with its shards, so it is awaited this much
   * longer.
   */
  private static final long RESTART_MILLIS = 120_000;

  /** While members keep joining, plans wait for a pause of this long for each that there is. */
  private static final long JOIN_PAUSE_MILLIS = 10;

  private static final long MAX_JOIN_PAUSE_MILLIS = 2_000;
  private static final long MAX_JOIN_WAIT_MILLIS = 10_000;

  private final ShardContext context;
  private final Loop loop;
  private final Map<Learner, Long> readyUntilMillis = new HashMap<>();
  private final Map<HashRange, Long> largeUntilMillis = new HashMap<>();
  private final Map<Integer, Long> fullSinceMillis = new HashMap<>();
  private final Stragglers stragglers;
  private final Absences absences = new Absences();

  /** Those that have been down since they last worked, and whether each has come back since. */
  private final Map<Integer, Boolean> hasComeBack = new HashMap<>();

  /** What the last plan that changed nothing was made from, since planning a large map is slow. */
  private List<Object> settledInputs = List.of();

  private boolean proposing;
  private int joins;
  private long joinedMillis;
  private long plannedMillis;

  Placer(ShardContext context, Loop loop) {
    this.context = context;
    this.loop = loop;
    this.stragglers = new Stragglers(context.tuning().replaceAfterMillis());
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
    // Shards stand still while they are being opened.
    if (progress.struggling() && !context.ledger().state().cluster().isRestarting(node)) {
      stragglers.note(node, context.now());
    }
  }

  private void plan() {
    LedgerState state = context.ledger().state();
    Set<Integer> unfit = unfit(state);
    readyUntilMillis.values().removeIf(until -> until < context.now());
    largeUntilMillis.values().removeIf(until -> until < context.now());
    if (awaitsJoiners(state)
        || proposing
        || !context.ledger().leads()
        || state.keyMap().ranges().isEmpty()) {
      return;
    }
    Set<Learner> ready = new HashSet<>(readyUntilMillis.keySet());
    Set<HashRange> large = new HashSet<>(largeUntilMillis.keySet());
    Set<Integer> gone = absences.longerThan(SEAT_PERIODS * context.tuning().replaceAfterMillis());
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
            gone,
            large);
    if (inputs.equals(settledInputs)) {
      return;
    }
    Seats seats = SeatPlan.next(state, gone);
    if (!seats.equals(state.cluster().seats())) {
      LOG.info("holder groups: {}", seats.groups().size());
      propose(new MemberCommand.Reseat(state.cluster().seats(), seats));
      return;
    }
    int copies = RangePlacement.copies(state.cluster(), context.host().settings());
    boolean isLargeNode =
        context.host().cores() >= LARGE_NODE_CORES
            && context.host().memoryBytes() >= LARGE_NODE_HEAP_BYTES;
    Remap remap = RangePlacement.next(state, copies, isLargeNode, ready, unfit, large);
    if (remap == null) {
      settledInputs = inputs;
      return;
    }
    LOG.info("key map: {} ranges, {} learners", remap.ranges().size(), remap.learners().size());
    propose(remap);
  }

  private void propose(Command change) {
    proposing = true;
    context.ledger().propose(change).whenCompleteAsync((_, _) -> proposing = false, loop);
  }

  /** Each plan costs every node work, and the next joiner would undo much of it. */
  private boolean awaitsJoiners(LedgerState state) {
    long now = context.now();
    if (joins != state.cluster().joins()) {
      joins = state.cluster().joins();
      joinedMillis = now;
    }
    int members = state.cluster().unretired().size();
    if (now - joinedMillis
        >= Math.min(MAX_JOIN_PAUSE_MILLIS, JOIN_PAUSE_MILLIS * members - PERIOD_MILLIS)) {
      plannedMillis = now;
      return false;
    }
    // After a long wait, the seats and then the map get their turns.
    if (now - plannedMillis >= MAX_JOIN_WAIT_MILLIS + 3 * PERIOD_MILLIS) {
      plannedMillis = now;
    }
    return now - plannedMillis < MAX_JOIN_WAIT_MILLIS;
  }

  private void noteReturns(Cluster cluster) {
    hasComeBack.keySet().removeIf(node -> cluster.isUp(node) && !cluster.isRestarting(node));
    hasComeBack.replaceAll((node, before) -> before || cluster.isUp(node));
    absences.actuallyLongerThan(0).forEach(node -> hasComeBack.putIfAbsent(node, false));
  }

  /** One that comes back gets the same mark, and if it then goes down again, it has failed. */
  private boolean isStoppedInOrder(Cluster cluster, int node) {
    return cluster.isRestarting(node) && !hasComeBack.getOrDefault(node, false);
  }

  /** Every node keeps this up, so that a new leader does not start the clock again. */
  private Set<Integer> unfit(LedgerState state) {
    long now = context.now();
    absences.observe(state.cluster(), now);
    long patienceMillis = context.tuning().replaceAfterMillis();
    Set<Integer> unfit = new HashSet<>(absences.longerThan(patienceMillis));
    Set<Integer> overdue = absences.actuallyLongerThan(patienceMillis + RESTART_MILLIS);
    noteReturns(state.cluster());
    unfit.removeIf(node -> isStoppedInOrder(state.cluster(), node) && !overdue.contains(node));
    unfit.addAll(stragglers.shunned(state.cluster(), now));
    for (Member member : state.cluster().counted()) {
      if (member.hasRoomFor(Lack.KEYS)) {
        fullSinceMillis.remove(member.id());
      } else if (now - fullSinceMillis.computeIfAbsent(member.id(), _ -> now) > patienceMillis) {
        unfit.add(member.id());
      }
    }
    return unfit;
  }
}
