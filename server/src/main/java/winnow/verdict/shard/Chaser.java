package winnow.verdict.shard;

import io.micrometer.core.instrument.Counter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HashRange;
import winnow.verdict.shard.Messages.ReadKeys;
import winnow.verdict.shard.SliceInbox.Arrivals;

/**
 * Asks holders for the slices that one shard lacks, a different holder each time. An answer costs
 * as much as sending the slice to every shard, so asking holders that are merely busy would make
 * them busier. It is slow to ask for a slice that may still be on its way.
 *
 * <p>Answers are bounded, and it asks for no more while the shard has enough to judge. So a round
 * of any size fits in the heap.
 */
final class Chaser {
  private static final int MAX_IN_FLIGHT = 32;
  private static final long TIMEOUT_MILLIS = 5000;
  private static final long RETRY_MILLIS = 50;
  private static final int MAX_DOUBLINGS = 3;

  /** Keys that cannot be judged next are asked for in answers that are this many times smaller. */
  private static final int AHEAD_DIVISOR = 16;

  /** How many overdue times a slice may take while a holder seems to be sending it. */
  private static final int PATIENCE = 5;

  private static final int ROWS_PER_MILLI = 50;
  private static final long MAX_ROWS_MILLIS = 2000;

  private static final class Chase {
    int attempts;
    long againMillis;

    /** The holders whose last answer was that the rows are lost. */
    final Set<Integer> lostOn = new HashSet<>();
  }

  private final ShardContext context;
  private final SliceInbox inbox;
  private final HashRange range;
  private final Runnable onArrival;
  private final Counter chased;

  /** By the slice's first sequence number. */
  private final TreeMap<Long, Chase> chases = new TreeMap<>();

  private int inFlight;

  Chaser(ShardContext context, SliceInbox inbox, HashRange range, Runnable onArrival) {
    this.context = context;
    this.inbox = inbox;
    this.range = range;
    this.onArrival = onArrival;
    this.chased = context.host().meters().counter("winnow.judge.slices.chased");
  }

  /** Chases what is overdue of the rounds from {@code head} on that the shard has to judge. */
  void chase(LedgerState state, Arrivals head, Predicate<Round> judged) {
    chases.headMap(head.round.firstSeq()).clear();
    long dueBefore = context.now() - inbox.overdueMillis();
    for (Arrivals arrivals : inbox.from(head)) {
      boolean due = arrivals.seenMillis <= dueBefore || arrivals.isAnyWithheld();
      if (!due || (arrivals != head && !inbox.hasRoom())) {
        return;
      }
      RangeKeys keys = arrivals.keysOf(range);
      if (!keys.isComplete() && judged.test(arrivals.round)) {
        int first = keys.firstLacked();
        for (int slice = first, end = endOfWanted(keys, arrivals.round); slice < end; slice++) {
          // The head round is never held up by the requests of later ones.
          if (inFlight >= (arrivals == head ? 2 * MAX_IN_FLIGHT : MAX_IN_FLIGHT)) {
            return;
          }
          if (!keys.has(slice) && !mayBeComing(state, arrivals, slice)) {
            int divisor = arrivals == head && slice == first ? 1 : AHEAD_DIVISOR;
            ask(state, arrivals, slice, context.tuning().stretchBytes() / divisor);
          }
        }
      }
    }
  }

  /** The table of the first slice that a round lacks, if all its holders have lost that. */
  @Nullable Long stuckOnTable(LedgerState state, Arrivals head) {
    RangeKeys keys = head.keysOf(range);
    if (keys.isComplete()) {
      return null;
    }
    Round.Slice slice = head.round.slices().get(keys.firstLacked());
    Chase chase = chases.get(slice.firstSeq());
    Source source = Source.of(state, slice);
    return chase != null
            && source != null
            && source.holders().stream()
                .allMatch(id -> chase.lostOn.contains(id) || state.cluster().isRetired(id))
        ? slice.table()
        : null;
  }

  private int endOfWanted(RangeKeys keys, Round round) {
    if (keys.bytes() < context.tuning().judgingStepBytes()) {
      return round.slices().size();
    }
    return keys.firstLacked() + (keys.hasKeysBeforeGap() ? 0 : 1);
  }

  private boolean mayBeComing(LedgerState state, Arrivals arrivals, int slice) {
    long patienceMillis = PATIENCE * inbox.overdueMillis() + rowsMillis(arrivals.round);
    if (context.now() - arrivals.seenMillis >= patienceMillis || !arrivals.expects(slice)) {
      return false;
    }
    Extent log = state.extents().unfrozen().get(arrivals.round.slices().get(slice).extent());
    return log != null
        && Senders.inOrderOfDuty(context, log, arrivals.round, slice).stream()
            .limit(context.routes().isDirect() ? 2 : log.holders().size())
            .anyMatch(node -> context.seemsUp(state, node));
  }

  /** What a busy holder may need on top for a round of this size. */
  private static long rowsMillis(Round round) {
    return Math.min(MAX_ROWS_MILLIS, round.rows() / ROWS_PER_MILLI);
  }

  private void ask(LedgerState state, Arrivals arrivals, int position, long stepBytes) {
    Round.Slice slice = arrivals.round.slices().get(position);
    Chase chase = chases.computeIfAbsent(slice.firstSeq(), _ -> new Chase());
    Source source = context.now() < chase.againMillis ? null : Source.of(state, slice);
    if (source == null) {
      return;
    }
    List<Integer> holders = candidates(state, source, arrivals.round, position);
    int holder = holders.get(chase.attempts++ % holders.size());
    int attempt = chase.attempts;
    long waitMillis = inbox.overdueMillis() + rowsMillis(arrivals.round);
    chase.againMillis =
        context.now()
            + Math.min(TIMEOUT_MILLIS, waitMillis << Math.min(attempt - 1, MAX_DOUBLINGS));
    inFlight++;
    chased.increment();
    RangeKeys keys = arrivals.keysOf(range);
    long fromSeq = keys.lackedFrom(position);
    ReadKeys request =
        new ReadKeys(state.index(), source.span().from(fromSeq), range, ReadKeys.WHOLE, stepBytes);
    Callbacks.on(
        context.loop(),
        context.network().call(holder, request, context.host().patience().millis(TIMEOUT_MILLIS)),
        stretch -> {
          inFlight--;
          chase.lostOn.remove(holder);
          if (arrivals.isKept() && keys.extend(position, fromSeq, stretch)) {
            // The same holder is asked for the rest.
            chase.attempts = (attempt - 1) % holders.size();
            chase.againMillis = context.now();
          }
          onArrival.run();
        },
        failure -> {
          inFlight--;
          if (LostKeys.saysLost(failure)) {
            chase.lostOn.add(holder);
          } else {
            chase.lostOn.remove(holder);
          }
          if (attempt == chase.attempts && attempt < holders.size()) {
            chase.againMillis = Math.min(chase.againMillis, context.now() + RETRY_MILLIS);
          }
        });
  }

  /** The holder that should have sent the slice comes last. */
  private List<Integer> candidates(LedgerState state, Source source, Round round, int slice) {
    List<Integer> holders = context.byPromise(state, source.holders());
    Extent log = state.extents().unfrozen().get(source.span().extent());
    if (log != null) {
      Integer sender = Senders.of(context, log, round, slice).getFirst();
      int live = (int) holders.stream().filter(node -> context.seemsUp(state, node)).count();
      if (sender != context.self() && live > 0 && holders.remove(/* element */ sender)) {
        holders.add(live - 1, sender);
      }
    }
    return holders;
  }
}
