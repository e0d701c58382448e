package winnow.judge;

import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import winnow.host.Callbacks;
import winnow.index.HashRange;
import winnow.judge.Inbox.Arrivals;
import winnow.judge.Messages.ReadKeys;
import winnow.ledger.Extent;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;

/** Asks holders for the slices that are overdue at one shard, a different holder each time. */
final class Chaser {
  private static final int MAX_IN_FLIGHT = 32;
  private static final long TIMEOUT_MILLIS = 5000;
  private static final long RETRY_MILLIS = 50;
  private static final int MAX_PATIENCE = 8;

  /**
   * Where keys take two hops, a second holder stands by to send them. Asking sooner would have a
   * busy cluster's every node call every other.
   */
  private static final int TWO_HOP_PATIENCE = 5;

  private static final class Chase {
    int attempts;
    long againMillis;
  }

  private final Context context;
  private final Inbox inbox;
  private final HashRange range;
  private final Runnable onArrival;
  private final Counter chased;

  /** By the slice's first sequence number. */
  private final TreeMap<Long, Chase> chases = new TreeMap<>();

  private int inFlight;

  Chaser(Context context, Inbox inbox, HashRange range, Runnable onArrival) {
    this.context = context;
    this.inbox = inbox;
    this.range = range;
    this.onArrival = onArrival;
    this.chased = context.host().meters().counter("winnow.judge.slices.chased");
  }

  /** Entries reach the nodes of a large cluster further apart, and keys take two hops there. */
  static long overdueMillis(Context context, LedgerState state) {
    return context.tuning().overdueMillis() + state.keyMap().ranges().size() / 3;
  }

  /** How long a shard waits for a slice before it first asks for it. */
  private long patienceMillis(LedgerState state) {
    boolean direct = state.cluster().active().size() <= context.tuning().directNodes();
    return overdueMillis(context, state) * (direct ? 1 : TWO_HOP_PATIENCE);
  }

  /** Chases what is overdue of the rounds from {@code head} on that the shard has to judge. */
  void chase(LedgerState state, Arrivals head, Predicate<Round> judged) {
    chases.headMap(head.round.firstSeq()).clear();
    if (head.seenMillis > context.now() - overdueMillis(context, state)) {
      return;
    }
    long dueBefore = context.now() - patienceMillis(state);
    for (Arrivals arrivals : inbox.from(head)) {
      if (arrivals.seenMillis > dueBefore || (arrivals != head && !inbox.hasRoom())) {
        return;
      }
      if (!arrivals.isComplete(range) && judged.test(arrivals.round)) {
        for (int slice = 0; slice < arrivals.round.slices().size(); slice++) {
          // The head round is never held up by the requests of later ones.
          if (inFlight >= (arrivals == head ? 2 * MAX_IN_FLIGHT : MAX_IN_FLIGHT)) {
            return;
          }
          if (!arrivals.has(range, slice)) {
            ask(state, arrivals, slice);
          }
        }
      }
    }
  }

  private void ask(LedgerState state, Arrivals arrivals, int position) {
    Round.Slice slice = arrivals.round.slices().get(position);
    Chase chase = chases.computeIfAbsent(slice.firstSeq(), _ -> new Chase());
    Source source = context.now() < chase.againMillis ? null : Source.of(state, slice);
    if (source == null) {
      return;
    }
    List<Integer> holders = candidates(state, source);
    int holder = holders.get(chase.attempts++ % holders.size());
    int attempt = chase.attempts;
    chase.againMillis =
        context.now() + overdueMillis(context, state) * Math.min(attempt, MAX_PATIENCE);
    inFlight++;
    chased.increment();
    ReadKeys request = new ReadKeys(state.index(), source.span(), range, ReadKeys.WHOLE);
    Callbacks.on(
        context.loop(),
        context.network().call(holder, request, TIMEOUT_MILLIS),
        stretch -> {
          inFlight--;
          arrivals.put(range, position, stretch.pieces());
          onArrival.run();
        },
        _ -> {
          inFlight--;
          if (attempt == chase.attempts && attempt < holders.size()) {
            chase.againMillis = Math.min(chase.againMillis, context.now() + RETRY_MILLIS);
          }
        });
  }

  /** The holder that should have sent the slice comes last. */
  private List<Integer> candidates(LedgerState state, Source source) {
    List<Integer> holders = context.byPromise(state, source.holders());
    Extent log = state.extents().unfrozen().get(source.span().extent());
    if (log != null) {
      Integer sender = Shuffle.senders(context, state, log).getFirst();
      int live = (int) holders.stream().filter(node -> context.seemsUp(state, node)).count();
      if (sender != context.self() && live > 0 && holders.remove(/* element */ sender)) {
        holders.add(live - 1, sender);
      }
    }
    return holders;
  }
}
