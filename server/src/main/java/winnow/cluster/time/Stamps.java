package winnow.cluster.time;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Instant;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.TimelineCommand;

/** Reads the whole {@link Timeline}. Safe from any thread; calls may wait for a voter. */
public final class Stamps {
  /** Enough for two searches of ten million pages, in under 3 MB. */
  private static final int CACHED_PAGES = 48;

  /** A small node keeps fewer, within this part of its heap. */
  private static final int HEAP_PARTS = 128;

  private static final int PAGE_BYTES = 56 * StampPage.MOST_STAMPS;
  private static final long LAG_MILLIS = 2_000;
  private static final long RISE_MILLIS = 5_000;

  /** Where a test turns true. Null stands for the timeline's start or its end. */
  private record Turn(@Nullable Stamp before, @Nullable Stamp after) {}

  private final Ledger ledger;
  private final LongFunction<StampPage> fetch;
  private final Cache<Long, List<Stamp>> cache;

  public Stamps(Host host, Ledger ledger) {
    this(
        ledger,
        page -> WinnowException.await(StampKeeper.fetch(host, ledger.state().cluster(), page)),
        Math.clamp(host.memoryBytes() / HEAP_PARTS / PAGE_BYTES, 1, CACHED_PAGES));
  }

  public Stamps(Ledger ledger, LongFunction<StampPage> fetch) {
    this(ledger, fetch, CACHED_PAGES);
  }

  private Stamps(Ledger ledger, LongFunction<StampPage> fetch, int cachedPages) {
    this.cache = CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(cachedPages).build();
    this.fetch = fetch;
    this.ledger = ledger;
  }

  /** The pages from a timeline's first to {@code timeline.pages()} hold its stamps, in order. */
  public List<Stamp> page(Timeline timeline, long number) {
    if (number == timeline.pages()) {
      return timeline.recent();
    }
    List<Stamp> stamps = cache.getIfPresent(number);
    if (stamps == null) {
      stamps = fetch.apply(number).stamps();
      cache.put(number, stamps);
    }
    return stamps;
  }

  /** The stamp of the entry that numbered a row, or null if it is older than all stamps. */
  public @Nullable Stamp ofRow(long seq) {
    LedgerState state =
        WinnowException.await(ledger.await(later -> later.order().numbered() > seq, LAG_MILLIS));
    return ofRow(state.timeline(), seq);
  }

  private @Nullable Stamp ofRow(Timeline timeline, long seq) {
    if (seq < timeline.firstSeq()) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "nothing is known of _seq %d any more, since all rows and keys below %d are gone"
              .formatted(seq, timeline.firstSeq()),
          "Use %d or later.".formatted(timeline.firstSeq()));
    }
    Stamp stamp = find(timeline, one -> one.endSeq() > seq).after;
    if (stamp != null && stamp.endsLoss()) {
      throw lost("row " + seq, stamp);
    }
    return stamp != null && stamp.firstSeq() <= seq ? stamp : null;
  }

  /**
   * The number itself, unless it could split a statement or a transaction: then one before that. A
   * number among rows that are older than all stamps is refused.
   */
  public long outsideTransactions(Timeline timeline, long watermark) {
    Stamp stamp = watermark == 0 ? null : ofRow(timeline, watermark);
    if (stamp == null && watermark > 0) {
      refuseBeforeAllStamps(watermark);
    }
    return stamp == null ? watermark : stamp.lastEndBy(watermark);
  }

  /** Releases before 0.4.0 recorded neither their watermarks nor the ends of statements. */
  private void refuseBeforeAllStamps(long watermark) {
    LedgerState state = ledger.state();
    Turn turn = find(state.timeline(), one -> one.firstSeq() > watermark);
    long known = turn.after == null ? state.order().numbered() : turn.after.firstSeq();
    if (turn.before == null && watermark < known) {
      Restoration.requireReadable(state.catalog(), watermark);
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "watermark %d lies among rows from before release 0.4.0, and might split a statement"
              .formatted(watermark),
          "Use %d or later. If watermark() gave this number, filter each table by _seq < %d."
              .formatted(known, watermark));
    }
  }

  /**
   * Moves the timeline's clock past a time that has come, so that its watermark is fixed. It does
   * nothing for {@link Timeline#UNKNOWN_TIME}.
   */
  public void settle(long millis) {
    while (millis != Timeline.UNKNOWN_TIME && ledger.state().timeline().clockMillis() <= millis) {
      TimelineCommand tick =
          ledger.state().order().numbered() == 0
              ? new TimelineCommand.TickBeforeRows(millis + 1)
              : new TimelineCommand.Tick(millis + 1);
      WinnowException.await(ledger.propose(tick));
      WinnowException.await(
          ledger.await(
              state ->
                  state.timeline().clockMillis() > millis
                      || !state.timeline().lacksRise(state.order()),
              RISE_MILLIS));
    }
  }

  /** The watermark at a time before the timeline's clock. The answer never changes. */
  public long watermarkAt(Timeline timeline, long millis) {
    Turn turn = find(timeline, one -> one.lastMillis() > millis);
    if (turn.after == null) {
      throw new IllegalArgumentException("the timeline has not passed " + millis);
    }
    if (turn.after.endsLoss()) {
      throw lost(Instant.ofEpochMilli(millis).toString(), turn.after);
    }
    if (turn.before == null
        || turn.before.isBlind()
        || turn.before.endSeq() != turn.after.firstSeq()) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "no watermark is known for " + Instant.ofEpochMilli(millis),
          "They are known from "
              + Instant.ofEpochMilli(turn.after.lastMillis())
              + (turn.before == null
                  ? "."
                  : ", and up to " + Instant.ofEpochMilli(turn.before.lastMillis()) + "."));
    }
    return turn.before.watermark();
  }

  /** The highest watermark that live reads are known to have had by a time, or 0. */
  public long watermarkReachedBy(Timeline timeline, long millis) {
    Stamp known = find(timeline, one -> one.lastMillis() > millis).before;
    while (known != null && known.isBlind()) {
      long blindMillis = known.lastMillis();
      known = find(timeline, one -> one.lastMillis() >= blindMillis).before;
    }
    return known == null ? 0 : known.watermark();
  }

  /** How far rows can have been numbered by a time. No read then had a higher watermark. */
  public long numberedBy(LedgerState state, long millis) {
    Stamp later = find(state.timeline(), one -> one.firstMillis() > millis).after;
    return later == null ? state.order().numbered() : later.firstSeq();
  }

  /** The last time that was stamped up to this one, or else this one. */
  long lastTimeBy(Timeline timeline, long millis) {
    Stamp last = find(timeline, one -> one.lastMillis() > millis).before;
    return last == null || last.lastMillis() == 0 ? millis : last.lastMillis();
  }

  private static WinnowException lost(String place, Stamp end) {
    return new WinnowException(
        SqlState.INVALID_PARAMETER,
        "the times around " + place + " were lost before this cluster's backup was made",
        "That loss ends at row %s and at %s."
            .formatted(end.firstSeq(), Instant.ofEpochMilli(end.firstMillis())));
  }

  private Turn find(Timeline timeline, Predicate<Stamp> reached) {
    List<Stamp> recent = timeline.recent();
    if (recent.isEmpty()) {
      return new Turn(null, null);
    }
    long number = timeline.pages();
    if (reached.test(recent.getFirst())) {
      number =
          firstWhere(
              timeline.firstPage(), number, at -> reached.test(page(timeline, at).getLast()));
    }
    List<Stamp> page = page(timeline, number);
    int found = (int) firstWhere(0, page.size(), at -> reached.test(page.get(Math.toIntExact(at))));
    Stamp before =
        found > 0
            ? page.get(found - 1)
            : number > timeline.firstPage() ? page(timeline, number - 1).getLast() : null;
    return new Turn(before, found < page.size() ? page.get(found) : null);
  }

  /** The first position in {@code [from, to)} that passes, or {@code to}. */
  private static long firstWhere(long from, long to, LongPredicate passes) {
    long low = from;
    for (long high = to; low < high; ) {
      long middle = (low + high) >>> 1;
      if (passes.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
