package winnow.query.position;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.RepeatedTimes;
import winnow.cluster.ledger.catalog.View;
import winnow.query.coordination.QueryAttempt;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * The positions from which a job that follows a table cannot go on, because it would miss rows or
 * see some again.
 *
 * @param floor 0 if the scan lacks no expired row
 * @param replacedAt when the table, or a view of it, last took the place of another, or 0
 * @param gaps those that restores have left
 */
record VoidPositions(
    QueryAttempt query, Plan.Scan scan, long floor, long replacedAt, List<Restoration.Gap> gaps) {
  /**
   * The numbers, or microseconds, from {@code first} to {@code last}.
   *
   * @param fault completes a sentence about a position among them
   * @param remedy completes "A job that follows the table"
   */
  record Span(long first, long last, SqlState state, String fault, String remedy) {}

  private static final String START_AGAIN = "must start again from 0";

  /**
   * @param test what the position is part of. A view's own constant came with its query, and so is
   *     no position from before that.
   */
  static VoidPositions of(QueryAttempt query, Plan.Scan scan, Expr test) {
    Catalog catalog = query.state().catalog();
    ExpiryBound floors = query.floorOf(scan);
    long watermark = query.watermark();
    long table = scan.table().id();
    // The keys of expired rows stay until they are spent.
    boolean lacksExpired =
        scan.mode() == Plan.Mode.KEYS
            ? catalog.objects().lifetimeOf(table).mayLoseStubs()
            : floors.isWholeAt(watermark);
    long floor = lacksExpired ? floors.firstKeptAt(watermark) : 0;
    long replacedAt = PastNames.replacedAt(catalog, table, scan.table().name(), watermark);
    for (String name : query.viewBounds().views()) {
      View view = catalog.views().get(name);
      if (view != null
          && !query.viewBounds().isConstantOf(name, test)
          && Relations.reached(catalog, view.sources()).contains(table)) {
        long gotQuery = catalog.objects().past().of(view.id()).firstWatermark();
        long gotName = PastNames.replacedAt(catalog, view.id(), name, watermark);
        replacedAt = Math.max(replacedAt, Math.max(gotQuery, gotName));
      }
    }
    return new VoidPositions(query, scan, floor, replacedAt, Restoration.gaps(catalog));
  }

  /**
   * For all but plain bounds, whose answers lack nothing while no row lies below the floor. A
   * restore leaves out of that count the rows that its backup lacked.
   */
  VoidPositions withoutEmptyFloor() {
    return hasEmptyFloor() ? new VoidPositions(query, scan, 0, replacedAt, gaps) : this;
  }

  private boolean hasEmptyFloor() {
    return query.floorOf(scan).expired().rows() == 0 && gaps.isEmpty();
  }

  boolean exist() {
    return floor > 0 || replacedAt > 0 || !gaps.isEmpty();
  }

  /** Whether a row that is sought here may be missing because it has expired, or its key has. */
  boolean mayLackRows() {
    return !hasEmptyFloor() && query.floorOf(scan).firstKeptAt(query.watermark()) > 0;
  }

  /** Completes a sentence that says why positions are checked. */
  String cause() {
    if (floor > 0 || !exist()) {
      return "rows of \"%s\" have expired".formatted(name());
    }
    return replacedAt > 0 ? replacement() : "the cluster was restored from a backup";
  }

  /** From 0, or from the floor, a read asks for all that is left. */
  List<Span> replaced(boolean byTime) {
    return replacedAt == 0
        ? List.of()
        : List.of(
            new Span(
                byTime ? Long.MIN_VALUE + 1 : floor + 1,
                byTime ? noEarlierThan(replacedAt - 1) : replacedAt - 1,
                SqlState.INVALID_PARAMETER,
                "from before " + replacement(),
                START_AGAIN));
  }

  /** A time from before the cluster's first row asks for all that is left, as 0 does. */
  List<Span> expired(boolean byTime) {
    return floor == 0
        ? List.of()
        : List.of(
            new Span(
                byTime ? arrivalOf(0).orElse(Long.MIN_VALUE) + 1 : 1,
                byTime ? noEarlierThan(floor - 1) : floor - 1,
                ExpiryBound.EXPIRED,
                "but the rows of \"%s\" below %d have expired".formatted(name(), floor),
                "may have missed rows. It can go on from " + floor));
  }

  /** The times of the rows that a backup lacks are gone, so any earlier time may be one. */
  List<Span> restored(boolean byTime) {
    List<Span> spans = new ArrayList<>();
    for (Restoration.Gap gap : gaps) {
      if (!byTime || gap.resumed() <= query.watermark()) {
        spans.add(
            new Span(
                byTime ? Long.MIN_VALUE + 1 : Math.max(floor, gap.saved()) + 1,
                byTime ? noEarlierThan(gap.resumed()) : gap.resumed() - 1,
                SqlState.INVALID_PARAMETER,
                byTime
                    ? "from before the restore of a backup"
                    : "in a gap that the restore of a backup left",
                "must undo what it made of the rows from %d on, and go on from there"
                    .formatted(gap.saved())));
      }
    }
    return spans;
  }

  /**
   * A job that had reached such a time would miss the rows that came after the clocks went back.
   */
  List<Span> repeatedTimes() {
    RangeSet<Long> repeated = RepeatedTimes.in(query.state().catalog());
    Timeline timeline = query.state().timeline();
    long nowMillis = query.context().nowMicros() / 1000;
    if (timeline.isCatchingUpAt(nowMillis)) {
      repeated.add(Range.closed(nowMillis, timeline.clockMillis()));
    }
    return repeated.asRanges().stream()
        .map(
            millis ->
                new Span(
                    millis.lowerEndpoint() * 1000,
                    millis.upperEndpoint() * 1000 + 1,
                    SqlState.INVALID_PARAMETER,
                    "which the clocks show twice",
                    "may have missed rows, and should keep watermark() as its position"))
        .toList();
  }

  /** Only another cluster can have given these, such as an earlier restore with a wrong clock. */
  static Span ahead(long nextNumber) {
    return new Span(
        nextNumber + 1,
        Long.MAX_VALUE,
        SqlState.INVALID_PARAMETER,
        "above the next number that this cluster will give",
        START_AGAIN);
  }

  private String replacement() {
    return "\"%s\", or a view of it, took the place of another at %d".formatted(name(), replacedAt);
  }

  private String name() {
    return scan.table().name();
  }

  /** The time of a number. Where that is unknown, the next one's or the present stands in. */
  private long noEarlierThan(long number) {
    long seq = Math.max(number, query.state().timeline().firstSeq());
    Restoration.Gap gap = Restoration.gapAround(query.state().catalog(), seq + 1);
    return arrivalOf(seq)
        .orElseGet(
            () ->
                arrivalOf(gap == null ? seq + 1 : gap.resumed())
                    .orElse(query.context().nowMicros() - 1));
  }

  /** No row up to this number has a later time, even if the clocks have gone back. */
  private OptionalLong arrivalOf(long seq) {
    Expr time = Position.call("latest arrival", Position.number(seq));
    try {
      Plan known = query.bound(new Plan.Values(List.of(List.of(time)), List.of(time.type())));
      return known.exprs().getFirst() instanceof Expr.Literal(Datum.Word(long micros), _)
          ? OptionalLong.of(micros)
          : OptionalLong.empty();
    } catch (WinnowException failure) {
      // A backup may have lacked that page of times.
      if (failure.state().equals(SqlState.INVALID_PARAMETER)) {
        return OptionalLong.empty();
      }
      throw failure;
    }
  }
}
