package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.Stretch;
import winnow.verdict.shard.Messages.ReadWinners;

/**
 * Fetches the next keys for a shard that is behind the watermark: the winners from any shard that
 * has its range and is further on, or else from the raw rows. Each step is bounded in bytes and
 * starts from the index's own position, so a rebuild resumes at the last checkpoint.
 */
final class CatchUp {
  private static final long DONOR_TIMEOUT_MILLIS = 2000;
  private static final long LEDGER_LAG_MILLIS = 1000;

  /** While raw rows are being read, the donors are tried again this often. */
  private static final long DONOR_PAUSE_MILLIS = 2000;

  /** Fewer are read from raw rows at once, since the watermark may be waiting. */
  private static final long FAR_ROWS = 1 << 20;

  /** A copy that yields rests this many times as long as its last fetch took. */
  private static final int REST_FACTOR = 3;

  private final ShardContext context;
  private final HashRange range;

  private @Nullable RawKeys raw;
  private long askDonorsAtMillis;
  private long restUntilMillis = Long.MIN_VALUE;
  private long disputedRound = -1;
  private @Nullable Long waitingSinceMillis;

  CatchUp(ShardContext context, HashRange range) {
    this.context = context;
    this.range = range;
  }

  /** While a round on which the copies differ is open, any sibling may be the faulty one. */
  void distrustSiblingsUntilCovered(long round) {
    disputedRound = round;
  }

  boolean isInDispute(LedgerState state) {
    return disputedRound >= state.order().firstUncoveredRound();
  }

  /** A stretch that starts at {@code fromSeq}, ends after it, and is wholly covered. */
  CompletableFuture<Stretch> fetch(LedgerState state, long fromSeq) {
    if (isInDispute(state)
        || (raw != null && raw.continuesAt(fromSeq) && context.now() < askDonorsAtMillis)) {
      return fromRawRows(state, fromSeq);
    }
    KeyMap map = state.keyMap();
    List<Integer> copies = map.ranges().get(map.indexAt(range.from())).copies();
    long startMillis = context.now();
    if (startMillis < restUntilMillis && mustYield(state, copies)) {
      return CompletableFuture.failedFuture(
          new WinnowException(SqlState.UNAVAILABLE, "its siblings are busy with the feeds"));
    }
    List<Integer> donors = new ArrayList<>(List.of(context.self()));
    // One that was cut off still suspects all others, and raw rows cost every holder far more.
    boolean isBack =
        !state.cluster().isUp(context.self()) || state.cluster().isRestarting(context.self());
    for (int node : context.byPromise(state, copies)) {
      if (node != context.self()
          && (isBack ? state.cluster().isUp(node) : context.seemsUp(state, node))) {
        donors.add(node);
      }
    }
    return firstOf(context, donors, donor -> fromDonor(donor, fromSeq, state.watermark()))
        .thenApplyAsync(
            winners -> {
              raw = null;
              waitingSinceMillis = null;
              restUntilMillis = context.now() + REST_FACTOR * (context.now() - startMillis);
              return winners;
            },
            context.loop())
        .exceptionallyComposeAsync(
            none -> {
              if (state.watermark() - fromSeq > FAR_ROWS && waitsForFirst(state, copies)) {
                return CompletableFuture.failedFuture(none);
              }
              askDonorsAtMillis = context.now() + DONOR_PAUSE_MILLIS;
              return fromRawRows(state, fromSeq);
            },
            context.loop());
  }

  /** Whether rounds are slow, and are decided without this copy. */
  private boolean mustYield(LedgerState state, List<Integer> copies) {
    return context.host().patience().strainMillis() > 0
        && state.cluster().isRestarting(context.self())
        && copies.stream().filter(node -> context.routes().delayRank(node) == 0).count() >= 2;
  }

  /**
   * When all copies are behind, as after a restore, only the first reads the raw rows, since that
   * means hashing every key of every range. The others take its winners while it gives any.
   */
  private boolean waitsForFirst(LedgerState state, List<Integer> copies) {
    int self = context.self();
    if (copies.stream().filter(node -> context.seemsUp(state, node)).findFirst().orElse(self)
        == self) {
      return false;
    }
    waitingSinceMillis = Objects.requireNonNullElse(waitingSinceMillis, context.now());
    return context.now() - waitingSinceMillis < DONOR_PAUSE_MILLIS;
  }

  private CompletableFuture<Stretch> fromDonor(int donor, long fromSeq, long untilSeq) {
    ReadWinners request =
        new ReadWinners(range, fromSeq, untilSeq, context.tuning().stretchBytes());
    // This node must know of a drop before it lacks the table's keys, or it would call them absent.
    // And a donor that has yet to raise the alarm may have the winners of a lost history.
    return context
        .network()
        .call(donor, request, context.host().patience().millis(DONOR_TIMEOUT_MILLIS))
        .thenCompose(
            donation ->
                context
                    .ledger()
                    .await(state -> hasApplied(state, donation.source()), LEDGER_LAG_MILLIS)
                    .thenApply(_ -> donation.stretch()));
  }

  /** Never true of an entry from before the sequence was set back. */
  private boolean hasApplied(LedgerState state, Bookmark entry) {
    return state.index() >= entry.index()
        && entry.index() >= state.barriers().rewoundAt()
        && context.ledger().includes(entry);
  }

  private CompletableFuture<Stretch> fromRawRows(LedgerState state, long fromSeq) {
    return raw != null && raw.continuesAt(fromSeq)
        ? nextOf(raw)
        : RawKeys.open(context, range, state, fromSeq)
            .thenComposeAsync(this::nextOf, context.loop());
  }

  private CompletableFuture<Stretch> nextOf(RawKeys reading) {
    // After a failure it starts afresh, since the extents may have moved or been dropped.
    raw = null;
    return reading
        .next()
        .thenApplyAsync(
            all -> {
              raw = reading.continuesAt(all.endSeq()) ? reading : null;
              return all;
            },
            context.loop());
  }

  /** Asks the nodes in turn until one answers. */
  static <T> CompletableFuture<T> firstOf(
      ShardContext context, List<Integer> nodes, IntFunction<CompletableFuture<T>> ask) {
    CompletableFuture<T> answer = ask.apply(nodes.getFirst());
    List<Integer> rest = nodes.subList(1, nodes.size());
    return rest.isEmpty()
        ? answer
        : answer.exceptionallyComposeAsync(_ -> firstOf(context, rest, ask), context.loop());
  }
}
