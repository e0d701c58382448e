package winnow.cluster.ledger;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The times that the voters' clocks have shown again after going back. Such a time has two
 * watermarks, and the timeline has only the earlier, so it is refused. They are noted as the clocks
 * come to them, so that a short visit to a distant past leaves the times in between alone. A
 * catalog property keeps them, and so backups do too.
 */
public final class RepeatedTimes {
  private static final String PROPERTY = "times/repeated";
  private static final int MOST_SPANS = 256;

  /** Longer than a voter takes to notice that the clocks have gone back. */
  private static final long BEHIND_MILLIS = 3_000;

  private static final long AHEAD_MILLIS = 10_000;

  private RepeatedTimes() {}

  /** Whether a known time lies further before the last stamp than right clocks may differ. */
  public static boolean hasCome(LedgerState state, long millis) {
    return isBefore(millis, state.timeline().clockMillis());
  }

  private static boolean isBefore(long millis, long reachedMillis) {
    return millis != AgreedTime.UNKNOWN && millis + Timeline.GRAIN_MILLIS < reachedMillis;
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
    RangeSet<Long> known = in(state.catalog());
    known.addAll(seen);
    return known.encloses(span(reachedMillis, nowMillis, nowMillis + AHEAD_MILLIS / 2))
        ? CompletableFuture.completedFuture(Optional.empty())
        : present(host, state, reachedMillis);
  }

  /** Fails if the time is one of them. This node's clock may show that before the leader knows. */
  public static CompletableFuture<?> refuse(Host host, LedgerState state, long millis) {
    RangeSet<Long> spans = in(state.catalog());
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

  /** Past the limit, the shortest stretch between two spans is given up too. */
  static Catalog plus(Catalog catalog, Range<Long> span) {
    RangeSet<Long> spans = in(catalog);
    spans.add(span);
    if (spans.asRanges().size() > MOST_SPANS) {
      spans.complement().subRangeSet(spans.span()).asRanges().stream()
          .min(Comparator.comparingLong(gap -> gap.upperEndpoint() - gap.lowerEndpoint()))
          .ifPresent(spans::add);
    }
    return catalog.withProperty(
        PROPERTY,
        spans.asRanges().stream()
            .map(one -> one.lowerEndpoint() + ":" + one.upperEndpoint())
            .collect(joining(",")));
  }

  static RangeSet<Long> in(Catalog catalog) {
    RangeSet<Long> spans = TreeRangeSet.create();
    String text = catalog.properties().getOrDefault(PROPERTY, "");
    for (String span : Splitter.on(',').omitEmptyStrings().split(text)) {
      List<String> ends = Splitter.on(':').splitToList(span);
      spans.add(Range.closed(Long.parseLong(ends.getFirst()), Long.parseLong(ends.getLast())));
    }
    return spans;
  }
}
