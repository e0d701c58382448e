package winnow.query.position;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.QueryContext;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.position.NumberUses.Bound;
import winnow.query.position.NumberUses.Use;
import winnow.query.position.VoidPositions.Span;
import winnow.query.rewrite.Plans;

/**
 * Refuses a statement that may be a job's which follows a table from one of its {@link
 * VoidPositions}.
 *
 * <p>A plain bound is {@code _seq >= n} with one value, which each row has to pass. It is checked,
 * and then vouches for the other uses of those rows' numbers and times. Without one, a use passes
 * only if it is a {@link Bound} none of whose positions is void.
 */
public final class PositionCheck {
  private static final String DATA_EXCEPTION = "22";
  private static final String IN_A_VIEW =
      " If the test is a view's, add the bound to that view, or SET %s = off."
          .formatted(QueryContext.CHECK_POSITIONS);
  private static final String ADD_A_BOUND =
      "Add AND _seq >= n to the table's conditions. A job that follows the table gives its last position as n, and a report gives 0."
          + IN_A_VIEW;

  private final QueryAttempt query;
  private final List<Use> plainBounds;
  private final Map<Position, OptionalLong> leastCuts = new HashMap<>();

  private PositionCheck(QueryAttempt query, List<Use> uses) {
    this.query = query;
    this.plainBounds = uses.stream().filter(this::isPlain).toList();
  }

  /** Holds a planner's plan against what has happened to its tables and views. */
  public static void requireStartsKept(QueryAttempt query, Plan plan) {
    if (Plans.scans(plan)
        .filter(scan -> scan.columns().contains(Plan.Scan.SEQ))
        .map(scan -> VoidPositions.of(query, scan, Expr.Literal.TRUE))
        .anyMatch(
            voids -> voids.exist() || voids.mayLackRows() || !voids.repeatedTimes().isEmpty())) {
      Plan marked = Objects.requireNonNullElse(query.viewBounds().marked(), plan);
      List<Use> uses = NumberUses.in(withArguments(query, marked));
      PositionCheck followers = new PositionCheck(query, uses);
      followers.plainBounds.forEach(followers::checkPlain);
      uses.stream().filter(use -> !followers.isPlain(use)).forEach(followers::check);
    }
  }

  /** Binding it would also rewrite aggregates with DISTINCT, and hide their conditions. */
  private static Plan withArguments(QueryAttempt query, Plan plan) {
    return plan.map(input -> withArguments(query, input), expr -> folded(query, expr));
  }

  /** Folding a whole comparison would drop its view's mark. */
  private static Expr folded(QueryAttempt query, Expr expr) {
    return expr.columns().isEmpty()
        ? query.execution().foldIfSafe(expr)
        : expr.mapOperands(operand -> folded(query, operand));
  }

  private boolean isPlain(Use use) {
    Bound bound = use.bound();
    return bound != null && isOutright(bound) && bound.isLower() && !bound.byTime();
  }

  /** A hidden position is kept apart, since a reader's own bound beside it could measure it. */
  private boolean isOutright(Bound bound) {
    return bound.isRequired()
        && bound.markers().isEmpty()
        && bound.position().isSingle()
        && !bound.position().isHidden(query);
  }

  /** Of several on the same rows, the highest is the position. */
  private void checkPlain(Use use) {
    Bound bound = Objects.requireNonNull(use.bound());
    for (VoidPositions voids : voidsOf(use.rows(), use)) {
      if (voids.exist() && plainBounds.stream().noneMatch(other -> outdoes(other, use))) {
        requireOutside(spans(voids, bound), bound, voids, false);
      }
    }
  }

  private boolean outdoes(Use higher, Use lower) {
    return higher.rows().containsAll(lower.rows())
        && query.viewBounds().standsBeside(higher.test(), lower.test())
        && start(higher) > start(lower);
  }

  private long start(Use plain) {
    return least(cut(Objects.requireNonNull(plain.bound()))).orElse(Long.MAX_VALUE);
  }

  private void check(Use use) {
    Bound bound = use.bound();
    boolean isVouched = isVouched(use);
    for (VoidPositions all : voidsOf(use.rows(), use)) {
      VoidPositions voids = all.withoutEmptyFloor();
      if (bound == null) {
        if (voids.exist() && !isVouched) {
          throw unchecked(voids, "uses _seq or arrival_time in a way that could be a position");
        }
        continue;
      }
      if (isOutright(bound) && !bound.isLower()) {
        // The copy's rows are all later, so this would give none of what it once gave.
        requireOutside(voids.replaced(bound.byTime()), bound, voids, false);
      }
      if (!isVouched) {
        requireOutside(spans(voids, bound), bound, voids, true);
      }
    }
    if (bound != null && !isVouched) {
      voidsOf(bound.markers(), use).forEach(markers -> requireMarkersKept(bound, markers));
    }
  }

  private boolean isVouched(Use use) {
    Bound bound = use.bound();
    Set<NumberedRows> rows =
        bound != null && !bound.position().isSingle()
            ? Sets.union(use.rows(), bound.markers())
            : use.rows();
    return plainBounds.stream()
        .filter(plain -> query.viewBounds().standsBeside(plain.test(), use.test()))
        .flatMap(plain -> plain.rows().stream())
        .anyMatch(bounded -> rows.stream().anyMatch(bounded::isKinOf));
  }

  private List<VoidPositions> voidsOf(Set<NumberedRows> rows, Use use) {
    return rows.stream()
        .filter(each -> !each.areWinners())
        .map(each -> VoidPositions.of(query, each.scan(), use.test()))
        .toList();
  }

  private List<Span> spans(VoidPositions voids, Bound bound) {
    boolean byTime = bound.byTime();
    List<Span> spans = new ArrayList<>(bound.mayStart() ? voids.expired(byTime) : List.of());
    if (byTime && bound.mayStart() && !isPresent(bound, voids)) {
      spans.addAll(voids.repeatedTimes());
    }
    if (voids.exist() && !isPresent(bound, voids)) {
      spans.addAll(voids.replaced(byTime));
      spans.addAll(byTime || bound.mayStart() ? voids.restored(byTime) : List.of());
      if (bound.mayStart() && !byTime) {
        spans.add(VoidPositions.ahead(nextNumber(bound)));
      }
    }
    return spans;
  }

  /** The position may come from another node, and a read of the past has asked no majority. */
  private long nextNumber(Bound bound) {
    long known = query.shared().ledger().state().order().numbered();
    return isOutright(bound) && least(cut(bound)).orElse(0) > known
        ? WinnowException.await(query.shared().ledger().read()).order().numbered()
        : known;
  }

  private static boolean isPresent(Bound bound, VoidPositions voids) {
    return bound.position().isSingle()
        && new PresentPositions(voids.scan().table().id())
            .include(bound.position().source(), bound.position().value());
  }

  /** A marker that has expired gives no position, and a copy of one gives a later position. */
  private void requireMarkersKept(Bound bound, VoidPositions markers) {
    if (isPresent(bound, markers)) {
      return;
    }
    if (markers.mayLackRows()
        && (!bound.position().isSingle()
            || bound.hasDefault()
            || leastFrom(cut(bound), Long.MIN_VALUE, markers).isEmpty())) {
      throw bound.position().isHidden(query)
          ? hidden(markers)
          : new WinnowException(
              ExpiryBound.EXPIRED,
              "this read takes its position from a row of \"%s\" that may have expired"
                  .formatted(markers.scan().table().name()),
              ADD_A_BOUND);
    }
    for (Span span : markers.replaced(bound.byTime())) {
      OptionalLong marker =
          leastFrom(bound.position().cut(bound.byTime(), false), Long.MIN_VALUE, markers);
      if (marker.isPresent()
          && (marker.getAsLong() <= span.last() || countsFromCopy(bound, markers))) {
        throw bound.position().isHidden(query)
            ? hidden(markers)
            : unchecked(markers, "takes its position from a row that was numbered anew");
      }
    }
  }

  /** Whether it is at a distance from a row that was copied, among which distances are others. */
  private boolean countsFromCopy(Bound bound, VoidPositions markers) {
    if (!bound.isComputed()) {
      return false;
    }
    Plan.Scan scan = markers.scan();
    Position each =
        new Position(scan, new Expr.Ref(scan.columns().indexOf(Plan.Scan.SEQ), Type.INT8));
    long swap = markers.replacedAt();
    return leastFrom(each, Long.MIN_VALUE, markers).orElse(swap) < swap
        && (bound.fromEarliest() || leastFrom(each, swap, markers).isEmpty());
  }

  private void requireOutside(
      List<Span> spans, Bound bound, VoidPositions voids, boolean mayBeVouched) {
    for (Span span : spans) {
      OptionalLong found = leastFrom(cut(bound), span.first(), voids);
      if (found.isEmpty() || found.getAsLong() > span.last()) {
        continue;
      } else if (bound.position().isHidden(query)) {
        throw hidden(voids);
      }
      throw new WinnowException(
          span.state(),
          "this read %s at %s, %s"
              .formatted(
                  bound.mayStart() ? "starts" : "ends",
                  bound.byTime() ? "an arrival_time" : "_seq " + found.getAsLong(),
                  span.fault()),
          "A job that follows the table %s. %s"
              .formatted(
                  span.remedy(),
                  mayBeVouched
                      ? "A report, such as one over the last hour, can add AND _seq >= 0."
                          + IN_A_VIEW
                      : "Any other reader can SET %s = off."
                          .formatted(QueryContext.CHECK_POSITIONS)));
    }
  }

  private static Position cut(Bound bound) {
    return bound.position().cut(bound.byTime(), bound.isAfter());
  }

  private OptionalLong least(Position cut) {
    return leastCuts.computeIfAbsent(cut, _ -> cut.leastFrom(query, Long.MIN_VALUE));
  }

  private OptionalLong leastFrom(Position cut, long lowest, VoidPositions voids) {
    if (!cut.mayRun(query)) {
      throw hidden(voids);
    }
    try {
      OptionalLong least = least(cut);
      if (least.isEmpty() || least.getAsLong() >= lowest) {
        return least;
      }
      return cut.isSingle() ? OptionalLong.empty() : cut.leastFrom(query, lowest);
    } catch (WinnowException failure) {
      // The statement may guard the position, as against a zero divisor.
      if (!failure.state().code().startsWith(DATA_EXCEPTION)) {
        throw failure;
      }
      throw cut.isHidden(query)
          ? hidden(voids)
          : unchecked(voids, "has a position that fails by itself (" + failure.getMessage() + ")");
    }
  }

  private static WinnowException unchecked(VoidPositions voids, String fault) {
    return new WinnowException(
        state(voids), "this read %s, and %s".formatted(fault, voids.cause()), ADD_A_BOUND);
  }

  /** It gives neither the position nor what is wrong with it. */
  private static WinnowException hidden(VoidPositions voids) {
    return new WinnowException(
        state(voids),
        "this read may start at a position from before an expiry, a swap or a restore, and only rows that a view hides could tell",
        ADD_A_BOUND);
  }

  private static SqlState state(VoidPositions voids) {
    return voids.floor() > 0 || !voids.exist() ? ExpiryBound.EXPIRED : SqlState.INVALID_PARAMETER;
  }
}
