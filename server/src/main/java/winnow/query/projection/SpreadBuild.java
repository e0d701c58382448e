package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.overlay.Routes;
import winnow.cluster.overlay.Seating;

/**
 * Has other nodes, the <em>builders</em>, make the runs of a slice that its keeper would take long
 * to sort. Each gets one interval after another, so a slow one takes fewer, and a lost one costs
 * only time. For the keeper's loop, and for one use.
 */
final class SpreadBuild {
  private static final Logger LOG = LoggerFactory.getLogger(SpreadBuild.class);

  /** Any two of so few intervals are together too long for a {@link MergeChoice}. */
  private static final int MOST_INTERVALS = 15;

  private static final int INTERVALS_PER_BUILDER = 2;

  /** A builder's drafts then take a few hundred megabytes, and are merged in one pass. */
  private static final int MOST_PIECES_PER_INTERVAL = 16;

  /** The keeper makes fewer pieces itself. */
  private static final int LEAST_PIECES = 8;

  /** An interval gets a second builder once it has taken so many times what that one's last did. */
  private static final int LATE = 2;

  private static final long LOOK_MILLIS = 1000;

  /** After its builders have failed, the keeper goes on alone for so long, which tells why. */
  private static final long ALONE_MILLIS = 60_000;

  private static final class Interval {
    final GroupRun.Span span;
    final CompletableFuture<GroupRun> run = new CompletableFuture<>();
    int builders;
    long startMillis;

    Interval(GroupRun.Span span) {
      this.span = span;
    }
  }

  private final Keeper keeper;
  private final KeptSlice slice;
  private final List<Integer> builders;
  private final List<Interval> intervals = new ArrayList<>();
  private int soundBuilders;

  private SpreadBuild(Keeper keeper, KeptSlice slice, List<Integer> builders) {
    this.keeper = keeper;
    this.slice = slice;
    this.builders = builders;
  }

  /** Null if the keeper does better by itself, as far as that shows without counting rows. */
  static @Nullable SpreadBuild of(Keeper keeper, KeptSlice slice, LedgerState state) {
    if (slice.layout.subtracts()
        || !slice.fillsPieces
        || slice.error() != null
        || keeper.nowMillis() < slice.aloneUntilMillis
        || !isFirstKeeper(keeper, slice)) {
      return null;
    }
    List<Integer> builders = buildersOf(keeper, slice, state.cluster());
    int ownCores = Math.min(keeper.host().cores(), keeper.work().threadsFor(KeeperWork.Sort.BUILD));
    return builders.size() > ownCores ? new SpreadBuild(keeper, slice, builders) : null;
  }

  private static boolean isFirstKeeper(Keeper keeper, KeptSlice slice) {
    return slice.keepers.indexOf(keeper.ledger().self()) == 0 && !slice.stack.isDropped();
  }

  /**
   * A projection's slices divide the nodes among them, and each projection starts elsewhere. All
   * get as many, even if they have to share some, since no reader is served before the last is
   * done.
   */
  private static List<Integer> buildersOf(Keeper keeper, KeptSlice slice, Cluster cluster) {
    Seating seating = Seating.of(cluster);
    List<Integer> workers =
        cluster.active().stream().map(Member::id).filter(id -> !seating.isSpared(id)).toList();
    int first = slice.layout.name().hashCode();
    int share = Math.ceilDiv(workers.size(), slice.slices);
    long start = first + (long) slice.slice * workers.size() / slice.slices;
    return IntStream.range(0, workers.size())
        .mapToObj(at -> workers.get(Math.floorMod(start + at, workers.size())))
        .filter(node -> node != keeper.ledger().self())
        .filter(node -> Routes.seemsPrompt(cluster, keeper.host().network(), node))
        .limit(Math.min(share, MOST_INTERVALS))
        .toList();
  }

  /** As {@link LongStep#runs}, to which it leaves them if they have few rows. */
  CompletableFuture<List<CompletableFuture<GroupRun>>> runs(LongStep step, long from, long most) {
    int count = Math.min(MOST_INTERVALS, INTERVALS_PER_BUILDER * builders.size());
    long pieceRows = step.mostRows();
    long to = Math.min(most, from + pieceRows * MOST_PIECES_PER_INTERVAL * count);
    return step.rowsOf(from, to)
        .thenComposeAsync(
            rows ->
                Math.min(rows, to - from) < LEAST_PIECES * pieceRows
                    ? step.runs(from, new long[] {most})
                    : CompletableFuture.completedFuture(start(step, from, to, count)),
            keeper.loop());
  }

  private List<CompletableFuture<GroupRun>> start(LongStep step, long from, long to, int count) {
    long numbers = Math.ceilDiv(to - from, count);
    for (long at = from; at < to; at += numbers) {
      intervals.add(new Interval(step.span(at, Math.min(to, at + numbers))));
    }
    LOG.info("Nodes {} make the groups {} from {} to {}", builders, slice.name, from, to);
    keeper.host().meters().counter("winnow.query.groups.steps", "kind", "spread").increment();
    soundBuilders = builders.size();
    builders.forEach(builder -> employ(builder, Long.MAX_VALUE / LATE));
    return intervals.stream().map(interval -> interval.run).toList();
  }

  /** Gives a builder that is free its next interval, now or when one turns out to need it. */
  private void employ(int builder, long lastMillis) {
    List<Interval> open = intervals.stream().filter(each -> !each.run.isDone()).toList();
    long now = keeper.nowMillis();
    Interval next =
        open.stream()
            .filter(each -> each.builders == 0)
            .findFirst()
            .or(
                () ->
                    open.stream()
                        .filter(
                            each ->
                                each.builders == 1 && now - each.startMillis > LATE * lastMillis)
                        .findFirst())
            .orElse(null);
    if (next != null) {
      order(builder, next);
    } else if (!open.isEmpty()) {
      keeper.loop().after(LOOK_MILLIS, () -> employ(builder, lastMillis));
    }
  }

  private void order(int builder, Interval interval) {
    long startMillis = keeper.nowMillis();
    interval.builders++;
    interval.startMillis = startMillis;
    var _ =
        new OrderedRun(
                keeper,
                slice,
                builder,
                interval.span,
                () -> !interval.run.isDone() && isFirstKeeper(keeper, slice))
            .fetch()
            .whenCompleteAsync(
                (run, failure) -> {
                  interval.builders--;
                  if (failure != null && KeptSlice.isOfARow(failure)) {
                    failFrom(intervals.indexOf(interval), failure);
                  } else if (failure != null && !interval.run.isDone()) {
                    dismiss(builder, failure);
                    return;
                  } else if (failure == null && !interval.run.complete(run)) {
                    keeper.folder().delete(run);
                  }
                  employ(builder, keeper.nowMillis() - startMillis);
                },
                keeper.loop());
  }

  private void dismiss(int builder, Throwable failure) {
    if (isFirstKeeper(keeper, slice)) {
      String reason = WinnowException.of(failure).getMessage();
      LOG.info("Node {} makes no more of the groups {}: {}", builder, slice.name, reason);
    }
    if (--soundBuilders == 0) {
      failFrom(0, new WinnowException(SqlState.UNAVAILABLE, "no node makes its runs"));
    }
  }

  /** The runs after a missing one would be of no use. */
  private void failFrom(int first, Throwable failure) {
    slice.aloneUntilMillis = keeper.nowMillis() + ALONE_MILLIS;
    intervals.stream().skip(first).forEach(each -> each.run.completeExceptionally(failure));
  }
}
