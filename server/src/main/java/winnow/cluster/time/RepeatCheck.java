package winnow.cluster.time;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.catalog.RepeatedTimes;

/** Finds whether a time is among the {@link RepeatedTimes}, also before the ledger has it. */
public final class RepeatCheck {
  /** Longer than a voter takes to notice that the clocks have gone back. */
  private static final long BEHIND_MILLIS = 3_000;

  private static final long AHEAD_MILLIS = 10_000;

  private RepeatCheck() {}

  /** Whether a known time lies further before the last stamp than right clocks may differ. */
  public static boolean hasCome(LedgerState state, long millis) {
    return isBefore(millis, state.timeline().clockMillis());
  }

  private static boolean isBefore(long millis, long reachedMillis) {
    return millis != Timeline.UNKNOWN_TIME && millis + Timeline.GRAIN_MILLIS < reachedMillis;
  }

  /** The times around the present, if it is a repeat and neither noted nor already seen. */
  static CompletableFuture<Optional<Range<Long>>> findPresent(
      Host host, LedgerState state, AgreedTime time, RangeSet<Long> seen) {
    long nowMillis = time.millis();
    long reachedMillis =
        Math.max(state.timeline().clockMillis(), time.shown().reachedFrom(nowMillis));
    if (!isBefore(nowMillis, reachedMillis)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    RangeSet<Long> known = RepeatedTimes.in(state.catalog());
    known.addAll(seen);
    return known.encloses(span(reachedMillis, nowMillis, nowMillis + AHEAD_MILLIS / 2))
        ? CompletableFuture.completedFuture(Optional.empty())
        : present(host, state, reachedMillis);
  }

  /** Fails if the time is one of them. This node's clock may show that before the leader knows. */
  public static CompletableFuture<?> refuse(Host host, LedgerState state, long millis) {
    RangeSet<Long> spans = RepeatedTimes.in(state.catalog());
    CompletableFuture<Optional<Range<Long>>> unnoted =
        hasCome(state, host.wallMillis())
            ? present(host, state, state.timeline().clockMillis())
            : CompletableFuture.completedFuture(Optional.empty());
    return unnoted.thenAccept(
        present -> {
          present.ifPresent(spans::add);
          Range<Long> span = spans.rangeContaining(millis);
          if (span != null) {
            throw new WinnowException(
                SqlState.INVALID_PARAMETER,
                "no watermark is known for "
                    + Instant.ofEpochMilli(millis)
                    + ", since the voters' clocks went back to that time",
                "Give a watermark, or a time before "
                    + Instant.ofEpochMilli(span.lowerEndpoint())
                    + " or after "
                    + Instant.ofEpochMilli(span.upperEndpoint())
                    + ".");
          }
        });
  }

  /** Asks the voters, so that one node's wrong time takes no answer away. */
  private static CompletableFuture<Optional<Range<Long>>> present(
      Host host, LedgerState state, long reachedMillis) {
    return AgreedTime.askLatest(host, state.cluster())
        .thenApply(
            latest ->
                Optional.of(latest)
                    .filter(now -> isBefore(now, reachedMillis))
                    .map(now -> span(reachedMillis, now - BEHIND_MILLIS, now + AHEAD_MILLIS)));
  }

  private static Range<Long> span(long reachedMillis, long fromMillis, long toMillis) {
    return Range.closed(fromMillis, Math.min(toMillis, reachedMillis));
  }
}
